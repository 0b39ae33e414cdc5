# K1223: In a mixed cluster, `LOCAL_QUORUM` misses a write that its region acknowledged through release 0.6

- **State:** fixed
- **Found by:** two testers (models)
- **Test:** `FailoverTest.RegionalProbesStartOnceThePublicationsOfThePreviousReleaseHaveExpired`

## Symptom

A node of 0.6 acknowledged a late write or a list removal, and the home replica crashed while west was cut off from europe. A neighbor on the new
code then returned the earlier value (P10.1). No release had this bug.

## Cause

A regional probe omits the entries of other regions unless one peer holds their publication. Release 0.6 publishes only at the home replica.

## Fix

Regional probes need format 6. An event loop starts them 3 s after it has seen that format, when a read reflects every earlier write anyway.
A wait inside `upgrade finalize` would do too, but would hold every finalization for a race that only reads have.

## Cost

For 3 s after a start or a finalization, a read beside a failed home replica takes two round trips.
