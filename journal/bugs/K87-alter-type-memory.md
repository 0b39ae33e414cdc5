# K87: ALTER TYPE loads every table of its keyspace

- **State:** fixed
- **Found by:** a model tester of limits
- **Test:** `tests/regression/memory/test_schema_memory.py::test_type_statements_do_not_load_all_tables`

## Symptom

In a keyspace of 700 wide tables, one `ALTER TYPE ADD` took its node past a container's memory cap (P13.1). The pending field
is durable, so each node in turn resumed it and was killed.

## Cause

`list_settled_tables` read and parsed the whole catalog partition before its caller looked at any table.

## Fix

`RegisterClient::settle_children` passes each page of 1 MiB to a visitor, and keeps only the names of open proposals. `ALTER
TYPE`, `DROP TYPE` and the write block of `DROP KEYSPACE` keep only their verdict or the store names.

## Evidence

Without the fix, the test's node passed 384 MiB at a limit of 256. With it the peak was 145 MiB. The tester's script held in
3 of 3 runs.
