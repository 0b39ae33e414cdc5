# K11: Schemas and LOCAL_QUORUM reads are stale before finalization

- **State:** fixed
- **Found by:** a model tester of known issues
- **Test:** `tests/regression/upgrade/test_unfinalized_guarantees.py`

## Symptom

In format 2, a node that had been cut off let a row expire under a removed TTL, and accepted a revoked role's write
(P11.1). Beside one node of 0.3, `LOCAL_QUORUM` was stale through upgraded nodes too (P10.1).

## Cause

Revision floors needed format 3. Release 0.3 acknowledges writes and serves reads without regard to read leases.

## Fix

Floors are written in every format, and before format 3 the guards travel in fields that older releases drop.

Before format 3, `LOCAL_QUORUM` probes as `QUORUM` does. Probing only while a neighbor is known to run 0.3 is not safe,
because one can roll back while it is cut off. Delaying the replies to a coordinator of 0.3 fails if the other replicas run
0.3 too.

A read through 0.3 stays stale: it answers from its own replica and asks nobody. The only remedy would be to acknowledge
no write in its region without it, so that its failure would stop those writes. Likewise, an older coordinator sends no
guards and an older origin checks none.

## Cost

In formats 1 and 2, `LOCAL_QUORUM` takes a WAN round trip: 62 ms instead of under 1 ms in the simulation.

## Evidence

With an upgraded reader, the test had 21 stale reads without the fix and none with it. The reproduction had 0 stale reads
of 1,474 through the upgraded node, and 386 of 3,359 through 0.3.
The reproduction of the stale schema held in 3 of 3 runs, and its test fails on 0.4.

## Release 0.6

It [runs only beside 0.5, in format 4](../one-previous-release.md). Both releases use read leases and revision floors, and the test passes in both directions.
