# K142: A list update by index is lost to a slightly later prepend

- **State:** open, not reached
- **Found by:** a model tester of the core
- **Test:** `tests/regression/test_list_edit_before_later_write.py::test_acknowledged_list_update_survives_later_prepend`
- **Known issue:** An acknowledged `SET l[i]` can have no effect if an overlapping write prepends to the list. Await each edit of a list before sending the next, or use a conditional write.

## Symptom

On the list `[1]`, `SET l[0] = 9` and a prepend of 0 that is sent right after it are both acknowledged, and the result is
`[0, 1]`. No order explains that. It needs no fault, and breaks P9.4 on one connection and BRIEF.1 on two.

## Cause

The edit's version is fixed before its strong read, which can return elements of higher versions. `RowWriter::set_list_element`
resolves the index to the prepended element, and the new value loses to it.

## Evidence

With 20 rows, 5 of 6 cases failed, with 1 to 3 wrong rows each. Both cases passed with the prepend sent 0.5 s later.
