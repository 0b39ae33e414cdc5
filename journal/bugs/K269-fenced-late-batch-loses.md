# K269: Beside release 0.3, a late batch that overlaps `ALTER TABLE` is acknowledged although it lost

- **State:** fixed
- **Found by:** a model tester of the catalog's fixes
- **Test:** `tests/regression/batches/test_late_batch_during_column_addition.py`, and `LateBatchTest` in `tests/simulation/late_batch_test.cc`

## Symptom

One of six nodes runs 0.3. A client whose clock is 1 s behind sends logged batches, each after another client's write of one of its
keys was acknowledged. While columns are added, some batches are acknowledged, but the key keeps the earlier value (P6.1).

## Cause

Since the fix of K204, `write_late_parts` (`coordination/node_database.cc`) skips a paced search, and confirms the write afterwards only if its
outcome is `kSuccess`. A batch that is fenced but committed gets neither check. `WriteExecution::submit_mutations` assumes that it
has passed its search, and acknowledges it.

## Evidence

In 3 of 3 runs, 1 to 5 of 1,800 to 3,300 batches lost. None did in the run before that fix, nor any of 1,266 batches without additions.

## Fix

A fenced batch that is committed is confirmed like a successful one. The test failed without the fix and passes with it.

## Cost

A late batch whose search is paced can also get `WriteTimeout` if it overlaps `TRUNCATE` or `DROP`, which prevents its readback.
