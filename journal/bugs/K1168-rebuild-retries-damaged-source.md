# K1168: A rebuild asks its damaged source again and again

- **State:** fixed
- **Found by:** a model, when `DamagedSnapshotSourceIsReplacedQuickly` first ran with evictions
- **Test:** `RebuildTurnsToIntactSource` in `tests/simulation/absent_replica_test.cc`

## Symptom

While one peer had a damaged range, the rebuild did not finish, although the other was intact.

## Cause

A catch-up avoids a source that has timed out. A rebuild chose only by round trip and load.

## Fix

A rebuild avoids it too.
