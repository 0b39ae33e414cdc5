# K1701: A compaction hides the damage of the lifecycle journal, and intact stores are quarantined

- **State:** fixed
- **Found by:** the `damage` simulation, in 1 of 1,000 seeds that also damaged two replicas beside other faults
- **Test:** `JournaledStoreTest.KeepsDamagedRecordUntilLostEntriesAreRestored`

## Symptom

A node starts with a damaged lifecycle journal, and restarts within 10 s. It then quarantines the stores whose entries were lost: `tidemark verify` fails, and the replica is no source for their repair until they are dropped.
No row is lost. This may be the orphaned store of the [untested leads](../untested-leads.md), whose build is unknown.

## Cause

Lost entries are restored from the row store 10 s after the start. Until then, only the damaged record shows that any are missing. A journal above its size limit was compacted at the first sync, which removed that record.

## Fix

A journal with lost entries is compacted only after their restoration.

## Cost

If the row store cannot be listed, the journal grows with each created or dropped store until the next start.
