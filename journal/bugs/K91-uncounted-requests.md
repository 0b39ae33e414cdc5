# K91: Keys that IN expands to, and requests that wait for their role, are not counted

- **State:** fixed
- **Found by:** model testers of limits and of the node
- **Test:** `tests/regression/memory/test_request_memory.py::test_mutations_that_in_multiplies_are_counted`, `tests/regression/memory/test_request_memory.py::test_partition_keys_that_in_combines_are_counted`, `tests/regression/memory/test_request_memory.py::test_requests_that_wait_for_their_role_are_counted`

## Symptom

Concurrent small statements with long `IN` lists, or a `GRANT` during a bulk load, took a node past 300 MiB at a limit of 256
(P13.1).

## Cause

Admission counted only a request's body and expected response. A request that waited for its role was in no queue.

## Fix

A write reserves its mutations, and a `SELECT` its partition keys and clustering ranges, in the budget of running statements.
Both free them while they wait. A request that waits for its role counts as queued for its node, tenant and connection, so
the connection is paused.

## Cost

Such statements wait, and get `Overloaded` after 1 to 1.5 s.

## Evidence

The first and third test failed on release 0.4 (322 and 318 MiB), and the second without the fix (313). With it they reached
198, 173 and 152 MiB in the same order. The testers' scripts each held in 3 of 3 runs.
