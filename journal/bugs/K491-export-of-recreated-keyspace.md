# K491: `--schemas-from` is ignored for a keyspace whose name the cluster has reused

- **State:** fixed
- **Found by:** a model tester
- **Test:** `tests/unit/cli/export_schema_test.cc`, `tests/regression/recovery/test_export_of_recreated_keyspace.py`

## Symptom

A recovery continues from a copy that is older than the last backup, so the operator drops the keyspace and restores that backup.
Node 2 returns with acknowledged writes that follow the backup, and its copies stay frozen. `recover --export --schemas-from BACKUP`
writes none of their rows, and warns that the table has no schema and that "--admin or --schemas-from may supply it".
`--discard-exported` accepts that export. The rows then remain only in `records/`, which no command loads.

The node must have rebuilt the shard of the descriptors, which it does if that shard lost no write. An export before that rebuild has
the rows, and so has one after a drop without the restore.

## Cause

From the code: the rebuilt shard supplies the new keyspace of the same name. `ExportSchema::add_missing_tables` skips a table whose
keyspace name is taken by another id, and likewise one whose table name is taken.

## Fix

Tables are selected by id. Where names collide, the object with frozen rows keeps the name, and the other gets its id as a suffix; see
[the schema of an export](../export-schemas.md). [K560](K560-discard-of-incomplete-export.md) makes the discard refuse an export without the rows.

## The intermittent set-up

The cluster test waited until node 1 voted in the descriptors' shard, and timed out in 1 of 9 runs. A pause of 14 s while node 0 is down reproduces that.
Without any write, the shard then logs the closed timestamps that follow its last change. Node 1 thus has entries that the recovery lacks, and its copy
stays frozen with the node's others. That is no bug: vectors do not tell which entries are writes, and the copy is merged or discarded with the rest.

The cluster test now accepts either state of that copy, so it reaches the reused name in most runs only. The unit test always does.
