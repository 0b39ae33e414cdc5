# K40: Statements on decimals block an event loop or their tenant

- **State:** partly fixed
- **Found by:** model testers of limits and of clients
- **Test:** `tests/regression/test_tenant_blocking.py::test_condition_on_large_decimals_does_not_occupy_an_event_loop`, `tests/regression/test_tenant_blocking.py::test_element_selection_encodes_its_key_once`, `tests/regression/test_tenant_blocking.py::test_large_decimal_exponent_does_not_block_its_tenant`
- **Known issue:** An `IF` condition on a collection with megabytes of very long decimals blocks an event loop for about a second, which delays or fails other tenants' requests. Two tenants that overload a node together are not paced.

## Symptom

`SELECT s[?]` with a decimal key of 36 KB blocked a loop for 6 s, and a condition on 3.9 MB of decimals for about 1 s (P8.3).
A comparison with `1e2000000000` got its tenant's next requests refused (P13.3).

## Cause

The selection encoded its key again for each element. The comparison was charged for an estimate of work that it then
abandoned. The proposer evaluates conditions on its loop, and converts every stored decimal to digits.

## Fix

The selection encodes its bounds once, and an abandoned evaluation is charged at most the loop's work limit.

Conditions are unchanged: the Paxos round would have to continue after a worker thread. Treating only `= null` cheaply would
leave `CONTAINS` as slow. The pacing of two tenants, a finding from the code without a reproduction, was not reached.

## Evidence

Without the fix the selection used 7.4 s of a loop, and 4 of 20 comparisons were refused. Both tests pass with it. The
condition used 0.6 s of a loop. The testers' scripts for the selection and the comparison each held in 3 of 3 runs.
