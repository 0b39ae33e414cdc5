# K141: A QUORUM read returns a row that another node reported as expired

- **State:** open, not reached
- **Found by:** a model tester of the core
- **Test:** `tests/regression/test_expiry_across_nodes.py::test_quorum_read_does_not_return_expired_row`
- **Known issue:** Nodes see a TTL end at slightly different times, so a `QUORUM` read can return a row just after another node reported it as expired. The window is at most the clock's uncertainty.

## Symptom

Without a fault, a read in east finds a row expired, and a later `QUORUM` read in europe returns it. That breaks P5.2.

## Cause

`SelectExecution::run_attempt` evaluates TTLs at the coordinator's lower bound of the cluster time, at every consistency level.
The lower bounds of two regions differ.

## Evidence

All 8 rows returned in 3 of 3 runs. The test passed with both reads through one node.
