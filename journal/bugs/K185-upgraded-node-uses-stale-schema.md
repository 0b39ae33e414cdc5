# K185: Beside release 0.3, an upgraded node still uses an outdated schema

- **State:** fixed
- **Found by:** a model tester of upgrades
- **Test:** `tests/regression/upgrade/test_stale_schema_beside_old_release.py`

## Symptom

A default TTL was removed while a node of 0.5 was cut off. After the partition, that node acknowledged a row, which expired (P11.1).
This is a remainder of K11, whose known issue names only the nodes of 0.3 and 0.4.

## Cause

By the code, a statement through 0.3 raises no revision floor, and a status of 0.3 renews the floor lease as of its arrival.

## Evidence

The row expired in 4 of 4 runs with the statement through 0.3, and in 1 of 4 with only the third replica on 0.3. With all nodes on
0.5, it stayed in 4 of 4.

## Fix

Before format 3, a node of 0.5 confirms the role and the tables of each write and each `QUORUM` read by strong catalog reads, and plans
again if they have changed. This depends on no floor or lease. The reads are concurrent, and shared between requests. Both cases of the test pass.

Confirming only after a partition was rejected: a statement through 0.3 waits for no lease, so any lost notification suffices. A node can also
roll back unnoticed, so the format decides.

## Cost

In formats 1 and 2, these requests take one or two more WAN round trips, which for a write overlap the wait for its version. They also need
a quorum of the shards of their keyspace and role. Formats 3 and 4 are unaffected.
