# K254: Definition copies take a node past its memory limit during `recover`

- **State:** fixed
- **Found by:** a model tester of the recovery and membership fixes
- **Test:** `tests/regression/recovery/test_definition_copy_memory.py`

## Symptom

After one field addition to each of 40 types with 250 fields, the surviving node reached 347 MiB with a limit of 256 (P13.1). After
100 such types, all dropped, it reached 776 MiB, and `recover` took 180 s.

## Cause

The fix of K81 keeps a copy of each altered type in every shard. `read_copy_catalog` (`src/server/recovery/copy_access.cc`) parses
all copies of 16 shards for one JSON reply, outside every budget.

## Fix

A reply has the content of each definition copy once, and only its key for the following shards that store the same bytes. The
node still reads every shard's copies, so the survey remains slower than without them.

## Evidence

The limit was exceeded in 3 of 3 runs. Before the fix of K81, the node reached 61 MiB with 40 types.

The test passes with the fix of K254.
