# K81: Descriptors go back, but floors and fences do not

- **State:** partly fixed
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/test_recovery_of_tables.py`
- **Known issue:** If `recover` loses an `ALTER TYPE ... ADD` of an earlier release, or on a type above 16 KiB, values with that field are unreadable. Add it again before any other. Before format 4, do the same for a lost column.

## Symptom

Requests to shards that never failed got `Unavailable` for good. A new column had a lost column's values, and a new
`TRUNCATE` left rows (RECOVER.2).

## Cause

The other shards kept the floors, fences and cells of the lost revisions, whose numbers were then used again.

## Fix

A recovery that may lack writes raises the revisions of the shard's descriptors past all that a lost copy can have used. A
table whose store another shard has fenced continues in the generation after that fence. In format 4, later truncations jump
past the lost generations, and column ids are hashes ([K79](bug-K79-merge-after-schema-changes.md)). `SELECT *` ignores a
cell that a strong read of the schema does not explain. The command names each table and role that has lost a change.

Values identify the fields of a type by index, as they do columns before format 4. Such an addition now stores a copy of its
definition beside its floor in every shard, and `recover` restores it from any surviving shard. Hiding unknown fields on reads was
rejected: the next added field would return the lost one's values.

There is no copy if an earlier release ran the statement, or if the definition exceeds 16 KiB, because it is written to 256 shards at
once. A column is not restored if its user-defined type is lost too.

## Cost

One more write to every shard for each such statement, beside the floor's. Its row stays after a `DROP`.

## Evidence

`test_floors_and_fences_of_lost_changes_block_nothing`, `test_value_with_lost_type_field_is_readable` and
`test_new_column_has_no_values_of_lost_column_before_format_4` failed before their fixes, and pass with them. The case of a type above
16 KiB is expected to fail.
