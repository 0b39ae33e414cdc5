# K173: In formats 1 and 2, every LOCAL_QUORUM read leaves its region

- **State:** fixed
- **Found by:** a model tester of upgrades
- **Test:** `tests/regression/upgrade/test_unfinalized_availability.py::test_local_quorum_stays_in_its_region`

## Symptom

All nodes ran 0.5 in format 2, without a fault. No `LOCAL_QUORUM` read stayed in its region (P10.1), as it does on 0.4.

## Cause

The fix of K11 turns regional reads into strong ones before format 3.

## Rejected designs

None was built.

| Design | Why not |
| --- | --- |
| Use the lease while no neighbor is known to run 0.3 | A neighbor can roll back while it is cut off, and acknowledge writes through the other regions. |
| Replicas of 0.5 delay their replies to 0.3 until their grants expire | Both remote replicas can roll back within one lease too. |
| Confirm the release of every node of the region for each read | 100 messages per read on 300 nodes, and one failed neighbor sends every read over the WAN again. |

## Evidence

The test fails on 0.5, and passes on 0.4 in the same format. The latency checks of `RegionalReadTest` are expected failures in format 1.

## Release 0.6

It [runs only beside 0.5, in format 4](../one-previous-release.md), in which every node observes read leases.
