# K180: Beside release 0.5, a delete through 0.3 does not remove the row that it has just read

- **State:** fixed
- **Found by:** a model tester of upgrades
- **Test:** `tests/regression/upgrade/test_mixed_release_order.py::test_delete_through_other_release_removes_the_row_that_it_read`

## Symptom

Without a fault, one client inserted a row through 0.5. Another read it at `QUORUM` through 0.3, and then deleted it there. The delete
was acknowledged and the row stayed (P9.3, BRIEF.5).

## Cause

A version of 0.5 is up to the version lead ahead of the cluster time. A replica of 0.3 returns the row at once, and that node's next
write gets a lower version.

## Fix

Before format 3, the coordinator gives a write or batch to no replica until the cluster time has passed its version
(`NodeDatabase::get_logging_delay`). Omitting the lead in those formats was rejected: every write would be late, so it would need
a strong read and could be refused on a contended row.

## Cost

In formats 1 and 2, replication follows the wait instead of overlapping it. By calculation, a write takes about 190 ms instead of
130 ms on the reference WAN.

## Evidence

The tester saw all 50 rows stay in each of 3 runs, and none with 0.4 instead of 0.5. The test now polls until it reads the row,
because its single read after 20 ms would no longer find one. Without the fix, all 50 rows stay, for single writes and for
batches. With it, none does.
