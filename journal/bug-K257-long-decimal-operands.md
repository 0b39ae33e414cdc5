# K257: Conditions with long decimal operands block an event loop

- **State:** open, not reached
- **Found by:** a model tester of the fixes for large rows
- **Test:** `tests/regression/test_costly_row_reads.py::test_condition_with_long_decimal_operands_does_not_occupy_an_event_loop`
- **Known issue:** `IF` conditions that compare megabytes of very long decimals with operands above 8,192 digits block an event loop for about 2 s, which delays other tenants.

## Symptom

Sixty conditions with operands of 3,500 bytes, on 3.9 MB of decimals, delay another tenant's small writes by up to 2.3 s
(P8.3). The fix of K40 covers only shorter operands.

## Cause

`format_leading_digits` in `src/cql/types/ordered_encoding.cc` tries 512 and 8,192 digits, and then converts all 156,000.

## Evidence

The test failed in 2 of 2 runs, at about 3 s of CPU time on loops. With operands of 10 bytes, it passed in 1 of 1.
