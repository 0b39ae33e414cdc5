# K44: A refused logged batch is resent without guards

- **State:** fixed
- **Found by:** a model tester of the catalog
- **Test:** `tests/regression/tables/test_stale_schema.py::test_logged_batch_uses_returned_change`

## Symptom

Just after a partition healed, logged batches were stored with a removed default TTL or a revoked permission (P11.1, P8.4).

## Cause

When a replica refused an intent for its stale guards and another attempt might have been logged, the writer sent the intents
again without guards. An earlier change had made that result rarer: the coordinator now counts an attempt that was refused before
logging as closed. It still occurred whenever a second attempt was open.

## Fix

The writer completes such a batch only if one of its guarded intents is known to be stored. No replica logs a stale write after
the change has returned, so that batch overlaps the change. Otherwise it answers `WriteTimeout`, and the replicas' resolvers commit the
batch only if all guarded intents exist. Batches of several tables check their guards by strong reads, and needed no change.

## Cost

One strong read, or a timeout instead of a success, for a batch that races with a schema change. No format changes.

## Evidence

Both cases of the test fail on 0.4. They and the reproduction already passed before this fix, so the remaining case is scripted in
`BatchWriterTest.WritesNothingWithoutGuardsUnlessAnIntentIsStored`, which fails with the check disabled. The reproduction held in 3 of 3 runs.
