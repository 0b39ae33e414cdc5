# K111: A node that starts on a full disk ignores SIGTERM

- **State:** fixed
- **Found by:** a model tester of the node
- **Test:** `tests/regression/durability/test_node_process_faults.py::test_node_that_starts_on_a_full_disk_obeys_sigterm`

## Symptom

It still runs 20 s after the signal (OPS.10).

## Cause

`DataDirectory` and `retry_while_full` retry on the main thread without checking `StopSignal`, which has blocked the signal.

## Fix

While the data directory opens, a thread watches for a pending SIGTERM or SIGINT, and exits the process if opening takes
5 s more. That covers both retry loops.

## Cost

The next start treats such an exit as a crash.

## Evidence

The test was an expected failure before.
The test passes with the fix.
