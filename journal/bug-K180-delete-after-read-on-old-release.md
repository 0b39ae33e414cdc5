# K180: Beside release 0.5, a delete through 0.3 does not remove the row that it has just read

- **State:** open, not reached
- **Found by:** a model tester of upgrades
- **Test:** `tests/regression/test_mixed_release_order.py::test_delete_through_release_0_3_removes_the_row_that_it_read`
- **Known issue:** During an upgrade from 0.3, a write through 0.3 can be acknowledged without effect if it follows a read of a value that was written through 0.5 in the last 150 ms. Upgrade to 0.4 first.

## Symptom

Without a fault, one client inserted a row through 0.5. Another read it at `QUORUM` through 0.3, and then deleted it there. The delete
was acknowledged and the row stayed (P9.3, BRIEF.5).

## Cause

A version of 0.5 is up to the version lead ahead of the cluster time. A replica of 0.3 returns the row at once, and that node's next
write gets a lower version.

## Evidence

In each of 3 runs, all 50 rows stayed. With 0.4 instead of 0.5 beside 0.3, none of 50 did.
