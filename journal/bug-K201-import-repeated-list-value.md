# K201: An import keeps a doubled list element if an append of the same value is in flight

- **State:** open, not reached
- **Found by:** a model tester of backup
- **Test:** `tests/regression/test_import_of_repeated_list_value.py::test_append_in_flight_does_not_hide_doubled_element`
- **Known issue:** If an application appends the same value to a list twice during an import, and the second append is in flight when the row is compared, the list keeps an extra element. `tidemark import compare` finds it; write the whole list again.

## Symptom

The copy doubles a live append. A second append of the same value reaches the source 4 s before Tidemark. The import
says "0 differ" and ends with `[1, 7, 7, 7]` here and `[1, 7, 7]` in the source (IMPORT.3).

## Cause

`TableComparison` confirms only the rows that it has imported again. A row that looks equal at once is not compared
later, even if its list has live elements.

## Evidence

The test failed in 3 of 3 runs. With another value in the second append, the lists were equal.
