# The schema of an export

## Problem

A node has the rows of many tables, and the descriptors of few. The others come from backups, exports and the cluster, which may be older than the rows or
belong to another history. The first design merged them into one keyspace by name, and then applied every definition copy to it. That dropped tables whose
name was reused (K491), applied the copies of dropped types (K490), and let the discard delete the only restorable form of the rows (K560).

## Which definition copies apply

A copy names its type, and a type has no id. So the copy `(a, b)` beside the type `(a, c)` is either that of a dropped type, or a field that a recovery lost.

| Option | Verdict |
| --- | --- |
| Compare the fields | It cannot tell those two cases apart. |
| Give types ids, or delete the copies in `DROP TYPE` | Existing data has neither, so another rule would still be needed. |
| Store the keyspace's revision in backups | The same. |
| **Decide for each table, by its `keyspace_revision`** | Chosen. |

A type cannot be dropped while a table uses it. So a copy above the table's `keyspace_revision` is one of the table's own type, and one below it adds nothing, if
the descriptor descends from it. That holds without a recovery in between. With one, the evidence is the register's `continued_revisions`, or the same copy in the
descriptor's shard or in the cluster. Without evidence, a conflicting field becomes a blob and counts as a loss. A blob cannot stand for a field of a clustering
key, so such a table is omitted.

## Which source supplies a table

A fixed order fails both ways: a backup lacks later columns, and the cluster lacks the lost ones. The export already reads every record, so it collects the
attribute ids, and takes the source that leaves the fewest undescribed.

## Reused names

Keyspaces and tables are renamed, because `restore` maps them by id. Types are not, because descriptors name them inside CQL text. Two tables of one history cannot
use two types of one name, so the table with frozen rows wins, and the other, whose rows the cluster has, is omitted.

## What the discard checks

The losses are stored by shard. A node's rebuilt copies hold tables of the other history, and those must not block the discard of its frozen copies. The option takes
table ids, so that a script cannot accept a loss that nobody has seen. Damaged ranges are no such loss: the copy cannot return those rows either.
