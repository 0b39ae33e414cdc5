# K62: A pipelined list edit misses its predecessor

- **State:** fixed
- **Found by:** model testers of histories and clients
- **Test:** `tests/regression/lists/test_list_order.py::test_pipelined_edits_apply_as_sent`

## Symptom

`SET l = [1, 2]` and then `SET l[0] = 9` on one connection gave `[9, 1, 2]` (P9.4).

## Cause

The edit read the list before the earlier write had committed.

## Fix

`ListSequencer` makes an edit wait for the connection's earlier writes to the row's lists, and later writes wait for the
edit.

## Cost

Dependent edits of one row on one connection run one after the other, and are refused once they are 7 s old.

## Evidence

The test failed before the fix and passes with it. Both reproductions held in 3 of 3 runs.
