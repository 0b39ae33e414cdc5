# K1806: After a change of the default TTL, a logged batch conflicts with its connection's next assignment of a collection

- **State:** fixed
- **Found by:** a tester (a model), who tested the fix of [K1702](K1702-batch-conflicts-with-next-write.md)
- **Test:** `DefaultTtlChangeTest.BatchSucceedsBeforeNextAssignmentOfItsCollection`

## Symptom

As K1702, but the batch has `m = {1}`, and the write 1 µs later `m = {2}`. The batch got `WriteTimeout` in 12 of 12 trials, and in none on release 0.6.

## Cause

The conflict search never asked whether a collection's tombstone was sent later on the same connection. The tombstone of an assignment has the previous version, whose writer id is not that of its event loop.

## Fix

The search restores the request's version from the tombstone. If that request was sent later, it is a successor, as for a scalar. This holds for deletions of a collection too, and for any late write.

## Cost

None. The other limits of K1702 remain.
