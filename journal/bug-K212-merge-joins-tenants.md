# K212: A merge gives one tenant's tables to another tenant whose keyspace has the same name

- **State:** open, not reached
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/test_merge_of_catalog_histories.py::test_keyspaces_of_two_tenants_with_one_name_stay_isolated`
- **Known issue:** If a recovery loses a new keyspace and another tenant takes its name, a later merge moves the lost tables into that tenant's keyspace without a warning. Do not reassign such a name before the merge.

## Symptom

A recovery lost the new keyspace `shop` of one tenant. It was created again for a second tenant. After the merge, the
second tenant reads the first one's table, and the first one is unauthorized (P8.1). The command prints no note.

## Cause

`merge_keyspace` (`src/catalog/history_merge.cc:96`) reports different keyspace ids as a conflict only if the
descriptors have a common update. A name that is new on both sides has none, so the returning tables are adopted
whatever the grants are.

## Evidence

The promise was broken in 3 of 3 runs.
It held in the control: the serving side does not create `shop`.
