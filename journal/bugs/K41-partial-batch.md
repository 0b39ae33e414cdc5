# K41: A logged batch stays half visible while one replica is down

- **State:** fixed
- **Found by:** a model tester of the known issues
- **Test:** `LateIntentTest` in `tests/simulation/absent_replica_test.cc`, and `tests/regression/batches/test_late_batch_intents.py`

## Symptom

A node accepted intents while it was cut off, replicated them after the partition, and failed. The other nodes wrote the parts of one
shard, and refused those of another until the node returned (BATCH.2).

## Cause

The other two origins had closed their timestamps past the batch, so only the failed one could accept that shard's parts. The resolver
wrote the remaining parts regardless.

## Fix

Each replica reports in its status how far its intents permit closing, and an origin closes only as far as all three permit. Every
origin therefore accepts the parts of a late batch. A replica that applies a late intent searches for it again, so it also resolves it.

The resolver still first writes a part without effect to every shard, which narrows the gap beside an origin of an older release.

## Cost

Closed timestamps follow up to a status interval later. A recovered batch takes one more write per shard and one more round trip. No
format changes.

## Evidence

Both cases of the test failed without the fix, and pass with it. With the probe alone, the reproduction held in 3 of 3 runs, but the
second case failed.

That cluster test needed a format without seals. In the simulation that replaced it, 9 of the 20 crash times fail if an origin ignores
what its peers permit.
