# Finishing a decided change without its coordinator

## Problem

A change of a descriptor is decided by Paxos, and then enforced by a floor in all 256 shards. Drops, type changes and index definitions had
intermediate states that the replicas finished. A plain `ALTER` or `REVOKE` had none, so a coordinator's crash left it decided and
unenforced ([F1](bugs/F1-interrupted-change-is-not-enforced.md)).

## Options

Only the last was built. The others were rejected on reading the code.

| Option | Why not |
| --- | --- |
| A flag in each kind of descriptor, which a second revision clears, as for indexes | Each `ALTER` takes two revisions. The second competes with the next statement, restarts the table proposals of its keyspace, and invalidates caches. Backups would carry the flag. |
| No flag: the replicas repeat the floor of every revision that they follow | A restart cannot tell which are done, and would repeat one broadcast per table. |
| A receipt in the acceptor row, or a second cell | Release 0.6 reads every acceptor cell as a promise. A receipt also does not say which steps are due. |
| **The steps are in the register's record, and a copy without them replaces it at a higher cell version** | |

## Design

`update_record` derives the steps from the `Edit`, so no statement has code of its own for them. Clearing needs no agreement, because it
changes no value, and the next revision has a higher cell version than either copy. An update that reads the uncleared copy inherits the steps,
which are idempotent. Steps are cleared all at once, so one version has one value on all replicas.

- The floors name their object, because a role can be created again while the floor of its drop is pending.
- The replicas used to wait until a register had stopped changing. A loop of grants would then postpone a revocation for good, so a floor that has
  outlasted one check is written regardless.
- A definition copy is derived again instead of stored, since it can have 1 MiB. Two nodes may then derive different copies for one revision,
  so the copy's size and hash are now part of its version.
- A creation names no steps. Only its schema event can be lost, and a burst of 10,000 tables would pay a write each.

Release 0.6 copies the unknown field into the next record and ignores the cell's counter, so this needs no new format.
