# K112: A node that restarts itself leaks an admin connection

- **State:** fixed
- **Found by:** a model tester of storage
- **Test:** `tests/regression/durability/test_node_process_faults.py::test_self_restart_closes_every_admin_connection`

## Symptom

A request during the restart was neither answered nor closed, so `verify` hung (LIMIT.2, OPS.5).

## Cause

`restart_process` marked the open descriptors close-on-exec, but the admin thread accepted another before `execv`.

## Fix

The restarting thread first takes its own copy of the descriptor table (`CLOSE_RANGE_UNSHARE`). That covers every thread and
library, which `SOCK_CLOEXEC` in the admin server would not.

## Evidence

The test failed before the fix, and passes with it. The tester's original script no longer showed the bug, but
failed in its set-up in 3 of 3 runs: after several restarts, one damage caused none. The first form of this test had the same
defect in 8 of 192 shortened runs. A background scan had put the damaged block into RocksDB's block cache, so every compaction
rewrote it from memory and never saw the damage. The test now damages a block in the middle of a large partition.
