# K444: A refuted condition omits its null columns behind its connection's update

- **State:** fixed
- **Found by:** a model tester of request order
- **Test:** `tests/regression/conditional_writes/test_refutation_after_plain_write.py`

## Symptom

One connection sends `SET a = 1` for a new row, and then `SET b = 2 IF b = 1`. The answer is `[applied] = false` alone. After the update,
it would also have `b = null` (P9.4).

## Cause

Since [K296](K296-conditional-writes-beside-static-list.md), a conditional write waited only for the plain writes of its own columns. The
shape of a refutation also depends on whether any other column keeps the row alive.

## Fix

A conditional write waits for its connection's earlier plain writes to any regular column of its rows (`cover_whole_rows`). Later plain writes of
other columns still do not wait for it, so the two kinds form no chain as in K296. [K446](K446-refutation-shows-later-row.md) remains for that reason.

Reading again after a refutation was not built: that read could see the connection's later conditional writes.
