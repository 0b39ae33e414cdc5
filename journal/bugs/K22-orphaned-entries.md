# K22: Replicas stay resynchronizing after log damage

- **State:** fixed
- **Found by:** the simulation (`damage` seeds 124300203 and 124300617)
- **Test:** `OrphanedEntryTest.PeersResynchronizeWithoutOrphanedEntries` in `tests/simulation/orphaned_entry_test.cc`

## Symptom

After a power loss and one damaged log record, two replicas never voted again.

## Cause

They waited for an uncommitted entry whose predecessor existed nowhere.

## Fix

Its holder discards it once both peers are fenced and lack the predecessor.
[parallel-writes.md](../parallel-writes.md#orphaned-entries) has the options.
