# K446: A refuted condition shows the row of its connection's later update

- **State:** fixed
- **Found by:** the analysis of K444
- **Test:** `tests/regression/conditional_writes/test_refutation_after_plain_write.py`

## Symptom

One connection sends `SET b = 2 IF b = 1` for an absent row, and then `SET a = 1`. The answer is `[applied] = false, b = null`, as if the
row existed (P9.4).

## Cause

A plain write waits only for the conditional writes that test or change its columns. Waiting for all of its row would restore
[K296](K296-conditional-writes-beside-static-list.md).

## Fix

The sequencer records the columns of the later plain writes that pass a conditional write of their row. If the refutation has no tested
cell or row marker, its shape depends on those columns, and the statement gets `WriteTimeout` without effect. Static rows had the same
fault, and that of [K444](K444-refutation-omits-null-columns.md) too.

| Rejected | Reason |
| --- | --- |
| The later write waits | It restores K296 for every row, although rows with a marker or a tested value are never in doubt. |
| It waits only if a local read finds no such cell | Another client can delete the cell after that read. |
