# K158: The status is healthy while the row stores refuse all writes

- **State:** fixed
- **Found by:** a model tester of the operator's tools
- **Test:** `tests/regression/membership/test_healthy_status_conditions.py::test_cluster_whose_row_stores_refuse_writes_is_not_healthy`

## Symptom

With the disk quota exceeded for table files, the status was `healthy`, and the next write got `Overloaded`. That breaks
OPS.1.

## Cause

Replicas refuse writes when the log or the row store is overloaded, but a node reported only the first event loop's log.

## Fix

`is_log_overloaded` of a node's report now covers the log and the row store of every event loop. It keeps its name, so nodes
of release 0.4 evaluate it too.

## Evidence

The test failed in 3 of 4 of the tester's runs, and passes with the fix.
