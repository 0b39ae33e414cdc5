# K216: After a recovery that involves a TRUNCATE, verify keeps failing

- **State:** fixed
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/recovery/test_forked_catalogs.py::test_copy_with_lost_schema_change_is_frozen_and_exported`, `tests/regression/recovery/test_recovery_of_tables.py::test_verify_passes_after_recovery_loses_fences`

## Symptom

A merge undid a lost `TRUNCATE` of a table with rows. The returning node quarantines the table's live store, and
`verify` fails, also after a restart (RECOVER.3, OPS.5). By the code, that node then refuses to export the store to a
scrub or repair (`src/cluster/scrub/scrub_service.cc:26`).

On six nodes, a recovery lost the fences of a `TRUNCATE` whose descriptor survived. The truncated rows stay on disk as
an orphaned store, and `verify` fails (P3.1).

## Cause

`JournaledStore::remove_fence` (`src/lifecycle/journaled_store.h:63`) leaves the shard in the journal's
`reclaimed_shards`, so `src/lifecycle/store_check.cc:67` finds a problem.

`src/server/recovery/catalog_plan.cc` does not copy the other shards' fences to the recovered ones.

## Fix

The journal forgets that a shard was reclaimed when it loses the fence, or when the whole copy is deleted, as by
`--discard-conflicts`. A recovered shard receives the other shards' fences for the tables of which it has rows.

## Cost

Every recovery that may lack writes reads the descriptors of all shards.

## Evidence

Before the fix, the promise was broken in every run, at least 3 for each symptom.
It held in the control: no `TRUNCATE`.
With the fix, the tests passed in 5 of 5 runs.

## Since release 0.6

[Forked catalogs are no longer merged](../forked-catalogs.md), so this code is gone. The copy stays frozen until it is exported.
