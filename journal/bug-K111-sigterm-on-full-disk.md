# K111: A node that starts on a full disk ignores SIGTERM

- **State:** open, not reached
- **Found by:** a model tester of the node
- **Test:** `tests/regression/test_node_process_faults.py::test_node_that_starts_on_a_full_disk_obeys_sigterm`
- **Known issue:** A node that starts on a full disk ignores SIGTERM until space is free. Use SIGKILL, which loses nothing.

## Symptom

It still runs 20 s after the signal (OPS.10).

## Cause

`DataDirectory` and `retry_while_full` retry on the main thread without checking `StopSignal`, which has blocked the signal.
