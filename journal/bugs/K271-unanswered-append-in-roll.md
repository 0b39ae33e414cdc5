# K271: During a roll, a list append gets no answer

- **State:** fixed
- **Found by:** the roll tests
- **Test:** `tests/regression/upgrade/test_late_write_beside_stopped_replica.py`

## Symptom

The Python driver raised `OperationTimedOut` after a draining node had closed its connection (P4.3): in 3 of about 45 rolls beside 0.4, and once
beside 0.3.

## Cause

The resent write is late, so its coordinator searches a replica for conflicts. That replica was the draining node. If it exited
before it sent a chunk, the search waited for the scrub's call timeout of 10 s. A killed or paused replica had the same effect.

## Fix

After 1 s without a chunk, the search selects a replica again, and continues at its cursor. If the same replica answers, it gets the 10 s.

Release 0.4 has the same wait. For its coordinators, a draining replica refuses the read that selects it, and answers calls for another 250 ms.
If the coordinator and the replica both run 0.4, no code of this release takes part.

## Cost

A stop takes up to 250 ms longer. A chunk that takes over 1 s is requested twice.

## Evidence

Without the fix, each of the four cases left 2 to 7 writes unanswered. They pass with it. With two nodes of release 0.4, the test still fails.

## Release 0.6

Release 0.5 (`4139d54`) lacks the fix, so all that is said of 0.4 above holds for it. The test passes if either the coordinator or the stopping
replica runs 0.6.

Between two nodes of 0.5, no later release can help. The coordinator ends its call only on a reply with the call's id, which dies with the stopped process,
and 0.5 has no request that makes a replica refuse new searches before it exits. [The upgrade guide](../../docs/upgrade.md#upgrade) names the fault.

The two roll tests send client timestamps throughout. Beside 0.5 they permitted one unanswered append per writer; beside 0.6 they permit none.
