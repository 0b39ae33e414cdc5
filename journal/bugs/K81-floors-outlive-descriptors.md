# K81: Descriptors go back, but floors and fences do not

- **State:** fixed
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/recovery/test_recovery_of_tables.py`, `DefinitionCopiesTest`

## Symptom

Requests to shards that never failed got `Unavailable` for good. A new column had a lost column's values, and a new
`TRUNCATE` left rows (RECOVER.2).

## Cause

The other shards kept the floors, fences and cells of the lost revisions, whose numbers were then used again.

## Fix

A recovery that may lack writes raises the revisions of the shard's descriptors past all that a lost copy can have used. A
table whose store another shard has fenced continues in the generation after that fence. In format 4, later truncations jump
past the lost generations, and column ids are hashes ([K79](K79-merge-after-schema-changes.md)). `SELECT *` ignores a
cell that a strong read of the schema does not explain. The command names each table and role that has lost a change.

Values identify the fields of a type by index, as they do columns before format 4. Such an addition now stores a copy of its
definition beside its floor in every shard, and `recover` restores it from any surviving shard. Hiding unknown fields on reads was
rejected: the next added field would return the lost one's values.

A copy is written to 256 shards at once, so that of a large type has only the added field, with its types if they fit in 16 KiB.
There is no copy if an earlier release ran the statement.

The copy of a column includes its user-defined types if it then has at most 1 KiB, and `recover` restores those types before the
column. A higher limit would worsen [K286](K286-many-definition-copies.md), since every such column repeats its types. A column
whose larger type is lost is not restored. For a type whose re-creation is lost, see [K348](K348-field-of-recreated-type.md).

## Cost

One more write to every shard for each such statement, beside the floor's. Its row stays after a `DROP`.

## Evidence

`test_floors_and_fences_of_lost_changes_block_nothing`, `test_value_with_lost_type_field_is_readable` and
`test_new_column_has_no_values_of_lost_column_before_format_4` failed before their fixes, and pass with them.
So did `test_lost_column_of_lost_type_is_restored_before_format_4`.
`test_lost_column_of_lost_wide_type_is_restored_before_format_4` is expected to fail.

## Since release 0.6

Copies have no size limit, and include all nested types. A field that still cannot be restored [becomes a `blob`](../forked-catalogs.md), so its index is
never used again. Formats 1 to 3, in which columns had indexes, are no longer active.
