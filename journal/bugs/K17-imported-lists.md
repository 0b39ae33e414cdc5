# K17: An import corrupts, repeats or keeps list elements

- **State:** impossible
- **Found by:** a model tester of backup
- **Test:** `tests/regression/imports/test_imported_lists.py`, `tests/regression/imports/test_import_of_repeated_list_value.py`

## Symptom

After `SET l[1]` and a repeated copy, [a, X, c, d] became [X, a, X, c] for good. An append in flight was stored twice
and a removal was lost, with "0 differ" (IMPORT.1 to IMPORT.3).

## Cause

Each copy gave the elements new keys, and the comparison took every live element for one at an end of the list. It could
also find a row equal just after copying it, while one half of a dual write was still in flight.

## Fix

A repeated copy skips the rows that have imported list keys. The comparison finds the live elements as a subsequence of
the source's list, and gives the other elements keys between theirs. It begins 10 s after the copy, and compares every
row with lists that it imported again 10 s later, up to four times.

The first version also took the keys of an assigned list for imported ones, and left that row's other cells to the
comparison. `tests/fault/test_import.py` caught it.

While one value was appended continually, each comparison met another append in flight, which hid a doubled element. Such a
list has grown periodically since the previous comparison (`has_periodic_list_growth`). Its row is now compared again, and
is reported as different if that never stops.

## Why the rest cannot be fixed

One half of a dual write may arrive after the last comparison. Take two runs, in both of which the source has appended x to a list before
the copy reads it, and Tidemark receives an append of x after the command has ended:

- In run A, that append is the delayed half of the source's. The right list has x once.
- In run B, the source's append preceded the dual writes, and the application now appends x again. The right list has x twice.

Until that append arrives, both clusters hold the same bytes and have received the same requests in both runs. The command therefore acts alike
in both, whatever it waits for, and cannot refuse A without refusing every import of a list. The append itself is the same request
too, unless both halves carry one id or timestamp. The protocol requires neither, and two driver sessions
stamp the halves separately. So one of the runs gets a wrong list. The same holds for a removal by value.

**Assumption:** both halves of a dual write that changes a list arrive within 10 s of each other. Otherwise `tidemark import compare` reports the row.

## Cost

`import copy` takes at least 10 s longer if a table has a list, and reads such a table here before it copies it. It exits
with 1 while the same values are added to a copied list without a pause of 10 s.

## Evidence

Two tests failed without the fix and pass with it, and the reproduction held in 3 of 3 runs.
`test_continual_appends_do_not_hide_doubled_element` failed without the check for periodic growth, and passes with it.
`test_compare_reports_append_that_spans_the_whole_copy` asserts that report.
