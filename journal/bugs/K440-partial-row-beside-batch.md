# K440: A logged batch or a late write leaves a partial row beside a conditional write

- **State:** fixed
- **Found by:** an audit of release 0.5
- **Test:** `tests/regression/conditional_writes/test_serial_order.py`, `ReservationTest` in `tests/simulation/reservation_test.cc`

## Symptom

Without a fault, a logged batch deletes a row while `UPDATE ... SET state = 'shipped' IF state = 'open'` runs. The update is applied,
the batch gets `WriteTimeout`, and the row has a state but no other column. Both serial orders delete it. A `DELETE` that reaches its
node 0.3 s after its timestamp leaves the same row.

## Cause

The write keeps the version of its timestamp, but reaches the replicas after the condition's last read. The fix of
[K230](K230-conditional-write-undoes-batch.md) noticed that only after the write was stored.

## Fix

Such writes take a [reservation](../reservations.md) first. [K441](K441-delayed-write-below-conditional-write.md) is what remains.

## Evidence

The audit saw it in 1 of 360 trials. Without the fix, no order explained 22 of the test's 216 batches and 14 of its 162 late writes.
With it, every result had one.
