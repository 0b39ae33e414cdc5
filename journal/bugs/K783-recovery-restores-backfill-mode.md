# K783: A lossy recovery restores the backfill mode of a purged table

- **State:** fixed
- **Found by:** a model tester
- **Test:** `tests/unit/server/catalog_plan_test.cc`

## Symptom

After `recover` had lost the `ALTER TABLE` that ended a table's backfill mode, writes with old timestamps undeleted 112 of 300 rows, in 2 of 2 runs.

## Cause

The descriptor returned to its earlier revision. The shards that had lost nothing kept their release, and had purged the tombstones.

## Fix

The end of the mode raises the table's revision floor before any shard is released. `recover` ends the mode of a table whose floor shows a lost change.

## Cost

A backfill cannot continue after the loss of any change of its table, such as an added column.

## Evidence

With the fix, the reproduction lost the same change, and all 3,000 writes were refused.
