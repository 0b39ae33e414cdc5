# K266: A prepared batch of the Node.js driver omits an added field

- **State:** open, not reached
- **Found by:** a model tester of the catalog's fixes
- **Test:** `tests/regression/test_prepared_user_type_batch.py`
- **Known issue:** After `ALTER TYPE ... ADD`, a running Node.js client's first prepared batch is acknowledged without the new field. Restart such clients before they write the field.

## Symptom

The batch takes 1 s for each distinct statement, and then stores null in the new field (DRIVER.3). Later batches store the field.
This is a remainder of K239.

## Cause

After `Unprepared`, the driver encodes a batch with its old metadata again. It repeats that until `should_refuse_short_value`
(`cql/session/stale_id_tracker.h`) accepts the short value after 1 s.

## Evidence

The first batch of 5 of 5 clients lost the field. Single statements kept it in all nine variants.
