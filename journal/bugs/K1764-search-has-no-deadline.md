# K1764: Late range deletions get no response for up to a minute

- **State:** fixed
- **Found by:** a tester (a model) of the fix of K1546
- **Test:** `LateWriteGateTest.AbandonsRunningSearchAtItsTimeout`

## Symptom

With 2,000 late range deletions of one partition in flight on each node, up to 254 per connection waited for 23 to 63 s, as in release 0.6 (P13.3).

## Cause

Each search exports the partition's tombstones, chunk by chunk. A search had a deadline for its start and a timeout for each chunk, but none for its end, although its result is discarded once the write is 8 s old.

## Fix

At that age the write gets `WriteTimeout` without effect, and its search fetches no further chunk. In one run of the tester's load, every request was then answered within the 15 s that it checks.

## Cost

One scheduled task for each search.
