# K164: Undecidable intents hide later committed batches

- **State:** fixed
- **Found by:** a model reading the code
- **Test:** `IntentResolverTest.ReachesBatchesBehindUndecidableOnes` in `tests/unit/batch/batch_writer_test.cc`

## Symptom

While a replica is down, no batch of its shard can be aborted. Behind 16 such batches, the shard did not finish a later committed one (BATCH.2).
This was shown only in a unit test.

## Cause

The resolver read only the first page of a shard's intents.

## Fix

Each scan also takes one of the later pages, in rotation.

## Evidence

The test failed with the later pages disabled, and passes with them.
