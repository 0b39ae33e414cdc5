# K490: An export replaces the fields of a re-created type with blobs

- **State:** fixed
- **Found by:** a model tester
- **Test:** `tests/regression/recovery/test_export_of_recreated_type.py`

## Symptom

A keyspace once ran `CREATE TYPE address (number int)`, `ALTER TYPE address ADD floor int`, `DROP TYPE address` and
`CREATE TYPE address (city text, zip int)`. The export and `restore --as` succeed without a warning, but the restored type is
`(lost_field_0 blob, lost_field_1 blob)`. A regular column returns `{"lost_field_0": "0x4f736c6f", ...}`. A `SELECT` of a table that has
the type in its clustering key fails with `Unavailable`, "The table is being changed, dropped or truncated repeatedly".
`--discard-exported` accepts that export and deletes the frozen copies.

It occurs in two cases, although no change of the keyspace was lost:

- The schema comes from `--admin`, as for most keyspaces of a large cluster. The test shows this without any recovery.
- In a cluster of three nodes, the returning node has rebuilt the shard of the descriptor, and other copies stay frozen.

Without the `ALTER TYPE`, the rows are restored correctly.

## Cause

From the code: every shard keeps the definition copy of the dropped type. `ExportSchema::apply_definition` skips an earlier copy only
if `is_same_history` holds. That is false for a descriptor from `--admin` or `--schemas-from`, whose revision is 0, and for a rebuilt one,
whose revision has a later recovery number. `reserve_fields` with `FieldConflict::kReplace` then replaces the live fields.

## Fix

Each table is completed by itself, with only the copies of the types that it uses. A copy is skipped if the table's schema descends from its revision;
see [the schema of an export](../export-schemas.md). `ExportSchemaTest` has the cases of a backup, a rebuilt descriptor and a real fork.
