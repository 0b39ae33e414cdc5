# K230: Without a fault, a conditional write undoes a logged batch that edits a list

- **State:** fixed
- **Found by:** a model tester of the core
- **Test:** `tests/regression/conditional_writes/test_conditional_write_beside_batch.py`

## Symptom

On the reference WAN, a logged batch through Europe changes a row, and removes a value from a list in another table.

- If it deletes the row 180 ms after a queued `INSERT ... IF NOT EXISTS` through the west, both succeed and the row exists (P9.1,
  P9.2). This is K181 again.
- If it overwrites `'initial'` 20 ms before `UPDATE ... IF value = 'initial'`, both succeed and the batch's value is lost, which
  neither order explains. K140 and `docs/conditional-writes.md` admit that only for a write that a fault delays.

## Cause

`Round::schedule_second_read` (`serial/round.cc`) assumes that every write below the ballot has reached a replica 50 ms after the
ballot. This batch keeps the version of its timestamp, but sends its parts only after three round trips: the list read, the guard
reads of `BatchWriter::write_batch`, and the intents. Neither the condition nor `find_later_writes` sees an intent.

## Fix

The parts of a batch pass the `SlowWriteGuard` of K140. A batch whose part a conditional write may have overwritten unseen is not
acknowledged.

## Cost

Such a batch gets `WriteTimeout` of type `BATCH`, also without a fault. All its parts are applied, below the conditional write.

## Evidence

In three runs, 105 to 108 of 482 deletes were undone, and 40 of 40 values were lost. With `UNLOGGED` batches both tests passed.
Logged batches without the list edit lost none of 1,146 deletes and none of 120 values.

Those runs preceded the fix. With it, both tests pass.

## Replacement

A [reservation](../reservations.md) replaces this fix. The batch now gets its `WriteTimeout` before it has any effect, or the conditional write waits for it (K440).
