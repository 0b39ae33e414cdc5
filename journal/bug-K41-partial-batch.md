# K41: A logged batch stays half visible while one replica is down

- **State:** partly fixed
- **Found by:** a model tester of the known issues
- **Test:** `tests/regression/test_late_batch_intents.py::test_batch_is_atomic_without_origin_of_late_intent`
- **Known issue:** If a node is cut off for over 10 s during a logged batch, and fails again just while that batch is being recovered, the batch stays partial until the node returns or is replaced.

## Symptom

A node accepted intents while it was cut off, replicated them after the partition, and failed. The other nodes wrote the parts of one
shard, and refused those of another until the node returned (BATCH.2).

## Cause

The other two origins had closed their timestamps past the batch, so only the failed one could accept that shard's parts. The resolver
wrote the remaining parts regardless.

## Fix

The resolver first writes a part without effect to every shard of the batch, and writes no real part unless all accept it.

## What remains

If that origin fails between the probe and the last part, the batch is partial until it returns. Accepting a part below an origin's own closed
timestamp would end that. It was not built: purging, backups and conditional writes all rely on no entry following its stream's
closed timestamp, so it needs a new format and changes to all three.

## Cost

One more write per shard and one more round trip for each recovered batch. No format changes; resolvers of older releases do not probe.

## Evidence

The first case of the test failed without the fix, and passes with it. The second shows what remains. The reproduction held in 3 of 3 runs.
