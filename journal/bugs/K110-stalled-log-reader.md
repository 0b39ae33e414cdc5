# K110: A stalled reader of the log output hangs the node

- **State:** fixed
- **Found by:** a model tester of the node
- **Test:** `tests/regression/durability/test_node_process_faults.py::test_node_serves_and_stops_while_nobody_reads_its_log`

## Symptom

After about 350 failed logins, the node answers nothing (OPS.10).

## Cause

`server/logging.cc` uses a blocking sink on every thread. A bounded queue that drops and counts lines would end it.

## Fix

The sink polls standard error before each write. After 250 ms without progress it drops and counts lines, without
waiting, until the reader continues. It has no queue, so a crash loses no line.

## Cost

A stall blocks the logging threads once for 250 ms, and loses log lines.

## Evidence

The test was an expected failure before.
The test passes with the fix.
