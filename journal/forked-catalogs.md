# Forked catalogs are not merged

## Problem

33 of the first 271 bugs came from `recover`, most from merging a returning node's schemas, roles and cluster record with those that had continued
without it. Each fix added a case: renamed tables, adopted keyspaces, moved stores, removed fences, restored members. K20, K79, K81, K309 and K338
stayed partly open, because two histories of a name have no right combination.

## What becomes of a returning copy

| Option | Verdict |
| --- | --- |
| Keep merging catalogs | About 2,300 lines, and an option that accepts undeleted rows. |
| Never merge; always export | The simplest. But the usual accident loses only rows, and the operator would copy them by hand into live tables, without their versions. |
| Merge each table that is unchanged | A snapshot carries a whole shard, so the other tables would have to be cut out of the copy, which must not change. |
| Merge each shard that is unchanged | The rows of one table would be partly merged and partly exported, and a lost column's values would be in neither place. |
| **Merge all copies of a node or none** | Chosen. |

The merge itself is the existing exchange of snapshots, so the rule is that it can have no effect on the catalog (`server/recovery/fork_check.cc`):

- Each register of the copy is an ancestor of the surviving one, which wins by its revision. No accepted proposal has a later revision.
- Each fence exists on the surviving side, and each store is live or fenced there.
- Each floor and definition copy has a revision of the surviving history. The register may lie in a shard that does not return, so a recovery
  stores the revision from which it continued. Without that, a later `ALTER TYPE` overwrote the only evidence, and froze a copy without cause.
- Each side's purge horizon is below the time up to which the other is complete.

No code suspends the purging: a vacant or conflicting holder reports no flushed timestamp, so the horizon stays where it was.

A shard's completeness time is the earliest of all its recoveries, also after their copies were merged. A second accident in that shard therefore ends
in an export. Telling a merged recovery from one on the other side of a partition would need its ancestry, which no replica stores.

## The export

The log holds acknowledged writes that the store lacks, and replaying it writes. A second, read-only replay would repeat the rules for jumps, gaps and
damage. Links to the table files would save space, but the salvage of a damaged one must not reach the original. So the export copies the directory and starts the
real replicas on it, without peers. The rows use the backup format, which has no versions, so the snapshot chunks are written beside them.

A returning node rebuilds the copies that held nothing further, so it has shards of both histories. The rebuilt ones are left out for a table whose
generation or types have changed since. [Its schema](export-schemas.md) has a design of its own.

## Release 0.5

It merges catalogs and records, orders holders differently, and exits at the handshake of a node with a lost finalization. Refusing `upgrade roll` does not
stop a manual restart, and cannot know of a member that is lost and down. So a recovery that may lose writes adds format 5 to every running node's manifest first.
That costs the rollback. An operator who needs 0.5 can roll all nodes back before, and use its `recover`.

## Lost fields and columns

| Option | Verdict |
| --- | --- |
| Hash a type's fields into the column's id | A column that is added again after `ALTER TYPE` would lose its values, and a later field could still reuse an index. |
| **Copies without a size limit, and the column is restored too** | The broadcast keeps at most 8 MiB in flight, so only types above 32 KiB are slower. |
| **The number of the recovery in the id of a column with a user-defined type** | For the columns without a copy. Their values stay unread instead of being misread. |

## Wrong guesses

- After an interrupted merge, the copy that had missed the plan was outdated and not kept. The next plan then had no completeness time, and froze it
  (14 of 117 `schema_accident` seeds). A plan now keeps outdated copies while a merge is incomplete.
- Since the fix of K390, a node that returns after a recovery without loss keeps its unconfirmed entries, and 0.4% of the `replication` seeds no longer converged.
  Exempting old disks changed none of them: the node was intact, and its state equals that of K390. The simulated operator now discards such a copy.
- A member that merely knows of lost moves was expected to be frozen. It adopts the recovered holders, so its merge is right.
- The failure that led to [K400](bugs/K400-recovered-image-distrusts-itself.md) looked like a use after free of a removed replica.
