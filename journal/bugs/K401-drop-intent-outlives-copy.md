# K401: The drop intent of a deleted copy applies to its successor

- **State:** fixed
- **Found by:** the test of a discarded copy, once it no longer flushed that copy first
- **Test:** `tests/regression/recovery/test_forked_catalogs.py::test_copy_with_lost_schema_change_is_frozen_and_exported[truncation]`

## Symptom

A copy with a lost `TRUNCATE` was discarded and rebuilt. `verify` then reported the table's rows as "data remains after the store was reclaimed",
and the node quarantined them. After a crash before the next flush, it would have repeated the drop on the rebuilt rows.

## Cause

`LifecycleJournal::record_shard_removal` cleared the shard's `reclaimed` states, but not its open drop intents.

## Fix

It clears both.
