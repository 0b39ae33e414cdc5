# K254: Definition copies take a node past its memory limit during `recover`

- **State:** open, not reached
- **Found by:** a model tester of the recovery and membership fixes
- **Test:** `tests/regression/test_definition_copy_memory.py`
- **Known issue:** After `ALTER TYPE` on dozens of types with hundreds of fields, even dropped ones, `recover` takes minutes and can exceed a small node's memory limit.

## Symptom

After one field addition to each of 40 types with 250 fields, the surviving node reached 347 MiB with a limit of 256 (P13.1). After
100 such types, all dropped, it reached 776 MiB, and `recover` took 180 s.

## Cause

The fix of K81 keeps a copy of each altered type in every shard. `read_copy_catalog` (`src/server/recovery/copy_access.cc`) parses
all copies of 16 shards for one JSON reply, outside every budget.

## Evidence

The limit was exceeded in 3 of 3 runs. Before the fix of K81, the node reached 61 MiB with 40 types.
