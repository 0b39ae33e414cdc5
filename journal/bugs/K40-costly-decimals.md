# K40: Statements on decimals block an event loop or their tenant

- **State:** fixed
- **Found by:** model testers of limits and of clients
- **Test:** `tests/regression/tenant_isolation/test_tenant_blocking.py::test_condition_on_large_decimals_does_not_occupy_an_event_loop`, `tests/regression/tenant_isolation/test_tenant_blocking.py::test_element_selection_encodes_its_key_once`, `tests/regression/tenant_isolation/test_tenant_blocking.py::test_large_decimal_exponent_does_not_block_its_tenant`

## Symptom

`SELECT s[?]` with a decimal key of 36 KB blocked a loop for 6 s, and a condition on 3.9 MB of decimals for about 1 s (P8.3).
A comparison with `1e2000000000` got its tenant's next requests refused (P13.3).

## Cause

The selection encoded its key again for each element. The comparison was charged for an estimate of work that it then
abandoned. The proposer evaluates conditions on its loop, and converts every stored decimal to digits.

## Fix

The selection encodes its bounds once, and an abandoned evaluation is charged at most the loop's work limit.

A condition encodes only the prefix of a stored value that its operands can distinguish, and obtains a decimal's leading digits
by one division. `CONTAINS` and map keys compare hashes first, for which a decimal is reduced modulo a random prime. Conditions
still run on the loop, but convert about as many digits as their operands have, which is at most 1 MiB.

Pacing is unchanged: `DominanceDetector` selects only a tenant with 80% of a loop's work, so two equal ones are bounded by their
queues and admission alone. That does not starve a third tenant (P8.3), as `tests/regression/tenant_isolation/test_two_overloading_tenants.py` checks. Beside two tenants
with 16,384 requests in flight, all its 79 writes succeeded, with a median of 79 ms and at most 289 ms. Beside one, the figures were 54 and 258 ms.

## Evidence

Without the fix the selection used 7.4 s of a loop, and 4 of 20 comparisons were refused. Both tests pass with it. The
condition used 0.6 s of a loop. The testers' scripts for the selection and the comparison each held in 3 of 3 runs.

With the prefixes, four kinds of condition on 3.9 MB of decimals each use less than 0.25 s of a loop.
