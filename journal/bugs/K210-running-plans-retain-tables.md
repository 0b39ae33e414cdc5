# K210: One small batch over tables with a large user type exceeds the memory limit

- **State:** fixed
- **Found by:** a model tester of limits
- **Test:** `tests/regression/memory/test_running_plan_memory.py::test_batch_over_tables_with_one_large_user_type`

## Symptom

200 tables each have one column of the same user type of 0.8 MB. One batch of 8 KB that writes a key to each took a node with
a limit of 256 MiB past 384, where it was killed (P13.1). So did concurrent single-row inserts into 250 such tables.

## Cause

Each compiled table has its own copy of the type (`src/cql/query/table_schema.cc:90`). The catalog cache evicts the tables,
but loads in progress and the plans of running statements retain them, and no budget counts that. A keyspace that is evicted
and loaded again meanwhile probably adds further copies.

## Fix

Tables and plans share one instance of each user type (`intern_user_type`). The table and keyspace definitions above 4 KiB
that running statements retain have a budget, in which a loop counts each definition once.

## Cost

A statement whose definitions do not fit into that budget gets `Overloaded`.

## Evidence

The batch repeated in 3 of 3 runs, and the concurrent inserts in their only run. Release 0.4 reached 263 MiB with the batch.
Sequential inserts into the same tables reached 72 MiB.

The test passes with the fix.
