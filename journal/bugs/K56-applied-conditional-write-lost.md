# K56: An applied conditional write loses to the plain write that it read

- **State:** fixed
- **Found by:** model testers of request histories and of the catalog
- **Test:** `tests/regression/conditional_writes/test_conditional_order.py::test_lock_that_a_plain_delete_releases_is_granted_once`

## Symptom

Without a fault, 40 of 120 locks that a plain `DELETE` released were granted twice (CAS.1, CAS.3).

## Cause

The mutation gets the version of the ballot, which is chosen a round trip before the rows are read. The read could show a write
with a higher version.

## Fix

After reading, the proposer searches the stored records, tombstones included, for writes that override the mutation
(`serial/operation_order.cc`). If one is not below the ballot, the operation waits for a higher ballot and is evaluated again. So
does an addition to a list that the condition reads.

Taking the version after the read was not built: it would widen the window of K140.

## Cost

A local search for each applied write (K153), and another round after a conflict. No new format; it holds before finalization
where the proposer runs 0.5.

## Evidence

The test failed without the fix and passes with it. Each reproduction held in 3 of 3 runs. The `serial` simulation catches the
removal of the fix, which is a planted bug.
