# Unique index names

## Problem

An index name is unique in its keyspace, but an index is part of its table's register ([K1100](bugs/K1100-index-name-on-two-tables.md)).

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Claim the name in the keyspace's descriptor | All of a keyspace's `CREATE INDEX` statements would share four to eight revisions per second, and each revision restarts the proposals of its tables. |
| One register per name | An update can depend on only one other register, and that must be the keyspace. The rows would never be removed. |
| Create the index, then remove it if another table has the name | The duplicate is visible, and stays if the coordinator fails. |
| **Claim the name in the table, list the other tables, then add the index** | |

Each statement publishes its claim before it lists, so of two at least one sees the other. It removes the other's claim through that table's register, which
either finds the index or makes the other's last step fail. The claim with the higher id waits for 1 s first, so that two statements do not keep removing each other's.

A claim has no effect by itself, so nobody needs to finish an abandoned one. It delays the next use of its name by at most 1 s, and a table keeps at most 64.
