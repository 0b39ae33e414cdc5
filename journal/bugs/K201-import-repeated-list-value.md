# K201: An import keeps a doubled list element if an append of the same value is in flight

- **State:** fixed
- **Found by:** a model tester of backup
- **Test:** `tests/regression/imports/test_import_of_repeated_list_value.py::test_append_in_flight_does_not_hide_doubled_element`

## Symptom

The copy doubles a live append. A second append of the same value reaches the source 4 s before Tidemark. The import
says "0 differ" and ends with `[1, 7, 7, 7]` here and `[1, 7, 7]` in the source (IMPORT.3).

## Cause

`TableComparison` confirms only the rows that it has imported again. A row that looks equal at once is not compared
later, even if its list has live elements.

## Fix

The first comparison also schedules the confirmation of every row that has both imported and live list elements. An
append of that value in flight at each comparison can still hide the element; that remains part of K17.

## Cost

An import with such rows takes 10 s longer, and keeps their keys in memory.

## Evidence

The test failed in 3 of 3 runs. With another value in the second append, the lists were equal.

The test passes with the fix.
