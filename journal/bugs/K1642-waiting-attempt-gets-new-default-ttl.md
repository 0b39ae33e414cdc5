# K1642: A timely attempt that waits for `ALTER TABLE` gives an acknowledged value the new default TTL

- **State:** fixed
- **Found by:** a developer (a model), in a search for a test of [K1304](K1304-attempt-during-alteration-gets-new-ttl.md)
- **Test:** `DelayedStatementTest.AttemptBehindAlterationKeepsFirstDefaultTtl`, `AttemptWithExplicitTimestampKeepsFirstDefaultTtl`

## Symptom

One attempt of a write waited on its connection for a change of `default_time_to_live`. Another was acknowledged and read without a TTL. 0.4 s later the value had one (TTL.1, P9.2), in 7 of 11 simulated schedules without a fault.

## Cause

The fix of K1304 is in the search of late writes. This attempt had arrived in time, and so made none. Nor did any attempt with `USING TIMESTAMP`.

## Fix

For 10 s after such a change, a write that uses the default is checked as a late one if it would be late by the time it is sent. Unless it was late on arrival and has an ordinary statement, only writes with its timestamp count as concurrent.
The first version compared the version with the upper bound of the clock, and so checked every such write of the farthest region.

## Cost

One more round trip for those writes. An attempt whose TTL differs gets `WriteTimeout` without effect. The 10 s bound the rise of the floors only without a fault.
