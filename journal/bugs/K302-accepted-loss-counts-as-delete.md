# K302: A merge deletes the rows that `repair --accept-loss` gave up

- **State:** fixed
- **Found by:** a model reviewer of the fix of K20
- **Test:** `tests/regression/recovery/test_return_after_accepted_loss.py`

## Symptom

A row was damaged on all replicas, and its loss accepted. A recovery then continued from an image with that row. The merge of the
returning copy deleted it (RECOVER.3).

## Cause

The purge check of [K20](K20-merge-restores-deleted-rows.md) takes a cell that a copy has received and now lacks for a deleted one.

## Fix

A replica logs `has_accepted_loss` before it gives up a range. Statuses and snapshots spread the flag. The absent cells of such a copy
prove no delete, so the command stops until it gets `--accept-undeleted-rows`.

## Cost

The flag covers the whole shard, and is never cleared. An acceptance takes one more repair round. Earlier releases drop the flag.

## Evidence

The test failed before the fix, and passes with it.

## Since release 0.6

No merge [infers deletes](../forked-catalogs.md) from absent cells, so `has_accepted_loss` is gone too.
