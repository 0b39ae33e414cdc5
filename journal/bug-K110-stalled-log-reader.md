# K110: A stalled reader of the log output hangs the node

- **State:** open, not reached
- **Found by:** a model tester of the node
- **Test:** `tests/regression/test_node_process_faults.py::test_node_serves_and_stops_while_nobody_reads_its_log`
- **Known issue:** If the process that reads a node's standard error stalls, the node hangs and ignores SIGTERM. Log to a file, or restart the collector.

## Symptom

After about 350 failed logins, the node answers nothing (OPS.10).

## Cause

`server/logging.cc` uses a blocking sink on every thread. A bounded queue that drops and counts lines would end it.
