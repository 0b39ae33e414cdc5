# K482: INSERT JSON keeps a column that its connection has just added and written

- **State:** fixed
- **Found by:** a model tester
- **Test:** `tests/regression/pipelining/test_json_insert_after_column_addition.py`

## Symptom

One connection sends these statements without awaiting the answers:

```sql
ALTER TABLE t ADD w int;
UPDATE t SET w = 1 WHERE p = 1;
INSERT INTO t JSON '{"p": 1, "v": 5}';
```

All succeed, and `w` is 1. In the order of sending it is null (P9.4), as it is if the `ALTER TABLE` is awaited. This happens with
`--wan none` and `reference`. Release 0.5 refuses the `UPDATE` with `Invalid`, and leaves null.

## Cause

From reading the code: a write waits for `ALTER TABLE ADD` only if it is invalid without it (`Stage::kRepetition` in
`cql/session/request_sequencer.cc`). The `UPDATE` is repeated with the new column. The `INSERT JSON` is valid at once, so its nulls
cover only the old columns.

## Fix

An `INSERT JSON` without `DEFAULT UNSET` waits for its connection's earlier additions to its table. The test failed in 6 of 6 runs before.
