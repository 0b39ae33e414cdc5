# K81: Descriptors go back, but floors and fences do not

- **State:** open, not reached
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/test_recovery_of_tables.py`
- **Known issue:** If `recover` loses a schema or role change that other shards have seen, the table or role becomes unusable, and a new column can return a lost column's values.

## Symptom

Requests to shards that never failed got `Unavailable` for good. A new column had a lost column's values, and a new
`TRUNCATE` left rows (RECOVER.2).

## Cause

The other shards kept the floors, fences and cells of the lost revisions, whose numbers were then used again.
