# K1253: The rebuild of an old disk waits many status intervals for integrity checks

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `OutdatedCopiesOfManyShardsAreDeletedWithoutDelay` in `tests/simulation/absent_replica_test.cc`

## Symptom

A node with an old disk and 100 MB was healthy after 6 to 18 s, against 4.2 s in release 0.6.

## Cause

A loop runs eight checks at once, and dropped further requests until the next status: at worst 8 shards per 0.5 s.

## Fix

Requests are queued, and the end of a check starts the next one.

## Cost

None.
