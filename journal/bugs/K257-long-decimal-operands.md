# K257: Conditions with long decimal operands block an event loop

- **State:** fixed
- **Found by:** a model tester of the fixes for large rows
- **Test:** `tests/regression/tenant_isolation/test_costly_row_reads.py::test_condition_with_long_decimal_operands_does_not_occupy_an_event_loop`

## Symptom

Sixty conditions with operands of 3,500 bytes, on 3.9 MB of decimals, delay another tenant's small writes by up to 2.3 s
(P8.3). The fix of K40 covers only shorter operands.

## Cause

`format_leading_digits` in `src/cql/types/ordered_encoding.cc` tries 512 and 8,192 digits, and then converts all 156,000.

## Evidence

The test failed in 2 of 2 runs, at about 3 s of CPU time on loops. With operands of 10 bytes, it passed in 1 of 1.

## Fix

The first division yields as many digits as the operand needs. A stored decimal is converted whole only if it has at most about twice as
many. The division first runs at the precision of its quotient, and is repeated exactly only if the result is nearly an integer.
The test passes with the fix.
