# K81: Descriptors go back, but floors and fences do not

- **State:** partly fixed
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/test_recovery_of_tables.py`
- **Known issue:** If `recover` loses an `ALTER TYPE ... ADD`, values that other shards hold with that field are unreadable. Add that field again before any other. Before format 4, a new column can return a lost column's values.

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

Fields of user-defined types are still identified by index, as are columns before format 4, where a new column can still
return a lost one's values.

## Evidence

`test_floors_and_fences_of_lost_changes_block_nothing` failed before the fix, and passes with it.
`test_value_with_lost_type_field_is_readable` is expected to fail.
The original reproductions held in 3 of 3 runs.
