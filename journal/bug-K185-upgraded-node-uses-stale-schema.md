# K185: Beside release 0.3, an upgraded node still uses an outdated schema

- **State:** open, not reached
- **Found by:** a model tester of upgrades
- **Test:** `tests/regression/test_stale_schema_beside_old_release.py`
- **Known issue:** While any node runs 0.3, an upgraded node that was cut off can use an outdated schema, so that its rows expire under a removed TTL. Postpone schema changes during a partition.

## Symptom

A default TTL was removed while a node of 0.5 was cut off. After the partition, that node acknowledged a row, which expired (P11.1).
This is a remainder of K11, whose known issue names only the nodes of 0.3 and 0.4.

## Cause

By the code, a statement through 0.3 raises no revision floor, and a status of 0.3 renews the floor lease as of its arrival.

## Evidence

The row expired in 4 of 4 runs with the statement through 0.3, and in 1 of 4 with only the third replica on 0.3. With all nodes on
0.5, it stayed in 4 of 4.
