# K142: A list update by index is lost to a slightly later prepend

- **State:** fixed
- **Found by:** a model tester of the core
- **Test:** `tests/regression/lists/test_list_edit_before_later_write.py::test_acknowledged_list_update_survives_later_prepend`

## Symptom

On the list `[1]`, `SET l[0] = 9` and a prepend of 0 that is sent right after it are both acknowledged, and the result is
`[0, 1]`. No order explains that. It needs no fault, and breaks P9.4 on one connection and BRIEF.1 on two.

## Cause

The edit's version is fixed before its strong read, which can return elements of higher versions. `RowWriter::set_list_element`
resolves the index to the prepended element, and the new value loses to it.

## Fix

An edit's indexes do not count elements that a higher version has prepended. On one connection, the prepend also waits for
the edit (K62).

## Evidence

With 20 rows, 5 of 6 cases failed, with 1 to 3 wrong rows each. Both cases passed with the prepend sent 0.5 s later.
Both cases pass with the fix, with 60 rows.
