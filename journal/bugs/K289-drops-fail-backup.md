# K289: Without a fault, tenants that drop tables fail every backup of the cluster

- **State:** fixed
- **Found by:** a model tester of the operator's tools
- **Test:** `tests/regression/backup/test_backup_beside_drops.py`

## Symptom

On a healthy cluster, 24 tenants each create and drop a staging table in a loop. `tidemark backup` fails after about 6 s
with "the snapshot was delayed, and Table ... was dropped or truncated meanwhile" (BACKUP.3).

## Cause

`start_backup` (`src/cli/backup_command.cc`) discards a snapshot if any table of the cluster was removed during it, and gives up
after 5 s. The fix of K193 introduced this, and its entry names the cost. The manual expects it only of a delayed snapshot.

## Fix

A snapshot holds every write that was acknowledged by its cut, the `max_version_micros` of its third step.

- A removal before the cut follows no write that the snapshot lacks, so the command accepts it.
- A removal after the cut fences no store before the shards are pinned. The nodes record the descriptors' revisions during the
  snapshot, and return the one before that removal (`src/backup/descriptor_history.cc`).

The command still takes another snapshot if a node's write buffer overflowed and a removal preceded the cut, if a revision was not
recorded, or if the removed table's keyspace was created again or changed its types. A removal between 5 s after the command's
start and a delayed cut still fails the backup (K71).

## Cost

A node keeps the recorded descriptors, up to a 64th of its memory limit, until the backup ends.

## Evidence

On the reference WAN, 2 of 2 backups failed with 24 tenants, 1 of 3 with 12 (7 drops per second), and 0 of 3 with 4.
On release 0.4, 0 of 3 failed with 12 tenants.
With the fix, the test passes. So does a second one, in which 24 tenants move rows between two tables and drop or truncate the source:
every restored keyspace holds its rows.
The test of K193 now also drops the table; both of its cases fail on a build that ignores removals.
