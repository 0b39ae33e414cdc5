# K219: When a node's links become slower, a second of its committed writes times out

- **State:** open, not reached
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/test_link_delay_increase.py::test_writes_succeed_when_link_delay_rises`
- **Known issue:** If a node's link delay suddenly rises by about 150 ms, the writes that it coordinates during the next second get `WriteTimeout` after 7 s, although they are committed.

## Symptom

On the reference WAN, one node's links gained 150 ms each way. The writes of the next second were committed, but got
`WriteTimeout` after 7 s: "it may be ordered before writes that preceded its arrival" (P1.6). No clock had stopped.

## Cause

`get_acknowledgement_delay` (`src/clock/version_clock.cc:279`) waits for a poll that confirms the old, narrow upper
bound plus the version lead. A poll's bound includes its one-way delay, so none can confirm it while that delay is
higher by more than the lead.

## Why K14's fix stays

A stop of the hardware clock with a slower return path gives the same polls as a slower outgoing path without a stop. Comparing with the
poll's midpoint would end these timeouts, but acknowledge a write that can lose in the first case, which is worse. The link case of
`test_slow_disks_and_links_delay_writes` passed before that fix, and is now an expected failure of this bug.

## Evidence

The promise was broken in 3 of 3 runs.
It held in the control: release 0.4, or 100 ms.
