# K219: When a node's links become slower, a second of its committed writes times out

- **State:** partly fixed
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/convergence/test_link_delay_increase.py::test_writes_succeed_when_link_delay_rises`; for the open part, `NodeDatabaseTest.SearchesWriteWhoseBoundOnlyASlowPollConfirms` in `tests/unit/server/request_path_test.cc`
- **Known issue:** If a node's link delay suddenly rises by about 150 ms, contended writes and large ones beyond 2 MiB per event loop get `WriteTimeout` during the next second, although they are committed.

## Symptom

On the reference WAN, one node's links gained 150 ms each way. The writes of the next second were committed, but got
`WriteTimeout` after 7 s: "it may be ordered before writes that preceded its arrival" (P1.6). No clock had stopped.

## Cause

`get_acknowledgement_delay` (`src/clock/version_clock.cc:279`) waits for a poll that confirms the old, narrow upper
bound plus the version lead. A poll's bound includes its one-way delay, so none can confirm it while that delay is
higher by more than the lead.

## Why K14's fix stays

A stop of the hardware clock with a slower return path gives the same polls as a slower outgoing path without a stop. Comparing with the
poll's midpoint would end these timeouts, but acknowledge a write that can lose in the first case, which is worse.

## Fix

If a poll confirms only a higher bound, the committed write is checked as a late one up to that bound, and acknowledged if nothing
conflicts (`coordination/node_database.cc`). A write with a conflict must still time out, for the reason above.

## Cost

The check needs a copy of each write until its acknowledgement. Copies above 1 KiB share 2 MiB per event loop, and a write without one
times out as before.

## Evidence

The promise was broken in 3 of 3 runs before the fix. The test and the link case of `test_slow_disks_and_links_delay_writes` pass with
it, and so does the test of K14.
