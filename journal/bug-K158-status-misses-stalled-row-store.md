# K158: The status is healthy while the row stores refuse all writes

- **State:** open, not reached
- **Found by:** a model tester of the operator's tools
- **Test:** `tests/regression/test_healthy_status_conditions.py::test_cluster_whose_row_stores_refuse_writes_is_not_healthy`
- **Known issue:** If an exceeded disk quota stalls the row stores while the logs still have space, `tidemark status` does not name it, and an idle cluster counts as healthy although it refuses every write.

## Symptom

The disk quota of all three nodes is exceeded, so that no table file can be written, and writes continue until they are
refused. After 15 idle seconds the status is `healthy` without a problem, and the next write gets `Overloaded`. A single
such node is reported as healthy for about 10 s, and then only as lagging. This breaks OPS.1.

## Cause

Replicas refuse writes on `log.is_overloaded() || store.is_overloaded()` (`src/replication/host_context.h:59`), but
`collect_node_report` (`src/server/admin/node_report.cc`) reports only the log.

## Evidence

The test failed in 3 of 4 runs; in the fourth, one replica happened to lag. With the quota on all files, it failed in 2
of 6. Without a quota, it passed in 2 of 2.
