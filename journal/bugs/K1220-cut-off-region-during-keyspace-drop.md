# K1220: A region that is cut off during `DROP KEYSPACE` serves no local read of it

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `RoundTripTest.RegionThatIsCutOffDuringKeyspaceDropLoadsItsTablesForReads`

## Symptom

`LOCAL_ONE` reads got `Unavailable` for the whole partition, although the drop was cancelled (P5.3). The code after release 0.6 introduced it.

## Cause

To return early, the drop announces the revision after its block in advance. A node then took the blocked revision for outdated, and read strongly.

## Fix

If that strong read is unavailable, the node uses the blocked keyspace from its replica, as it does for a blocked table. Its tables then take their
own fallback, which serves only reads.

## Cost

Such a read waits for two strong reads to fail.
