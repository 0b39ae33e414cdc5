# K1682: The fence collector removes the definition copies of lost tables

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `FenceCollectorTest.KeepsTheCopiesOfObjectsThatAreLostWithoutADrop`

## Symptom

A recovery lost the shard of a keyspace's descriptors. Three minutes later, `recover --export --schemas-from` omitted a column that was added after the backup, and a restored table with an extended type was unreadable. Release 0.6 keeps all values.

## Cause

The fix of [K1560](K1560-definition-copies-outlive-drops.md) took a missing descriptor for a drop.

## Fix

A copy is removed only if its table or keyspace has a fence and no descriptor, or if its keyspace exists and lacks the type. [K1683](K1683-truncation-fence-counts-as-drop.md) excludes the fence of a truncation.

## Cost

A copy stays on disk if its fence is already gone, as after a drop by release 0.6, or if that release dropped its keyspace.
