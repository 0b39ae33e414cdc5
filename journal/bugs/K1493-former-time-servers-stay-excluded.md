# K1493: Former time servers stay excluded for 5 s after the next failure

- **State:** fixed
- **Found by:** a tester (a model), on 18 local nodes. The fix of [K1440](K1440-heal-replaces-time-servers.md) caused it, and no release has it.
- **Test:** `RepeatedServerFailureTest.RecoveredServersReplaceTheirSuccessorsWithoutDelay`

## Symptom

A region's three time servers are paused, replaced and resumed. Their successors are paused 8 s later, and their replacement takes 11.4 s instead of 6.6 s.
If another region's servers fail 8 s into it, the joint epoch has no majority, and all writes are refused until the nodes resume.

## Cause

`ServerMonitor` reports a replaced server as failed for 15 s, or until it answers a poll, which it gets only when another server is silent.
`ServerReplacer` took each report as a current failure, so the recovery delay of 5 s began at that poll instead of at the member's return.

## Fix

After a failed server is replaced, only gossip extends its recovery delay, until the monitor has stopped reporting it.
In one run of each case on 18 nodes beside other load, the second replacement took 7.0 s, and both regions' servers were replaced without a loss of the clock.

## Cost

A former server that gossip reports as live is eligible as soon as it answers a poll, as it was before the fix of K1440.
By the code, a polled candidate that failed together with the servers can still be delayed in the same way. That matters only if the region lacks other successors.
