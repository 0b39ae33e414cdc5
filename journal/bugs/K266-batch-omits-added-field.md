# K266: A prepared batch of the Node.js driver omits an added field

- **State:** fixed
- **Found by:** a model tester of the catalog's fixes
- **Test:** `tests/regression/prepared_statements/test_prepared_user_type_batch.py`

## Symptom

The batch takes 1 s for each distinct statement, and then stores null in the new field (DRIVER.3). Later batches store the field.
This is a remainder of K239.

## Cause

After `Unprepared`, the driver encodes a batch with its old metadata again. It repeats that until `should_refuse_short_value`
(`cql/session/stale_id_tracker.h`) accepts the short value after 1 s.

## Evidence

The first batch of 5 of 5 clients lost the field. Single statements kept it in all nine variants.

## Fix

A Node.js batch with a short value is never executed (`check_batch_user_types`). It gets `Unprepared` for each of its prepared statements, which
updates the driver's cache, and then `Invalid`, which tells the application to execute it again. No response makes the driver encode the same batch
with the new field, because `getPreparedMultiple` copies the metadata into it once.

A first version prepared only the statements with short values again. A batch then failed once per statement, because the node's cached types of the
others still lacked the field.

Both tests failed without the fix, and passed 20 of 20 runs with it. Three clients with speculation and up to three connections to each of three nodes ran
1,059 batches across four additions and a node's restart. Each batch failed once, and all 4,353 rows had their field.

## Cost

After an addition, the Node.js batches that began with the old metadata fail once, even if the application does not use the field. That is an exception to
DRIVER.4: the node cannot tell the two cases apart. A short value that such a batch binds as a `Buffer` is always refused. The refusal takes two round trips per
distinct statement and connection: six batches of 300 distinct statements took 37 s on a busy machine.

This fix depended on the driver's name. [One rule for all drivers](../incomplete-user-type-values.md) has replaced it (K384).
