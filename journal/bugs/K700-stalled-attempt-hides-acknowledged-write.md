# K700: A stalled attempt hides its acknowledged call from a late write

- **State:** fixed
- **Found by:** the `cql` simulation, in 1 of about 6,000 seeds
- **Test:** `LateWriteTest.StalledAttemptOfAnAcknowledgedCallIsNoSuccessor` in `tests/simulation/late_write_test.cc`

## Symptom

An `UPDATE` is stalled on its way to node 2, and succeeds through a speculative attempt on node 3. A client whose clock is 0.9 s behind
then deletes the partition through node 2, with success. The updated row remains, which breaks P6. Unlike in
[K295](K295-delete-of-lagging-client-is-undone.md), the update was acknowledged before the delete started.

## Cause

The stalled attempt was stamped after the delete, and was logged again with node 2's version of the same timestamp. That replaced node 3's. The
delete's search took every write that its own event loop had stamped later for a successor, so it saw no conflict.

## Fix

Only a later write of the same connection counts (`coordination/send_order.cc`). A driver sends no attempt after its call has succeeded, so the order
on one connection proves that the call was still running. A write without a timestamp has no other attempts, and counts on any connection of the loop.

Not built: leaving an attempt unlogged if its search finds the same change with the same timestamp. The elements of a list have other keys
in each attempt, and an attempt that arrived in time and then waited for the clock makes no search.

## Cost

Late writes of one cell on different connections of one loop now conflict as those of different loops do.
