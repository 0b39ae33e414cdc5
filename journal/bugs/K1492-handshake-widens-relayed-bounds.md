# K1492: A change of the time servers widens the bounds of up to 18 nodes

- **State:** fixed
- **Found by:** a developer (a model), by sampling `tidemark_clock_uncertainty_seconds` on 30 nodes
- **Test:** `ClockTest.SlowDirectPollsDuringAChangeDoNotWidenRelayedBounds` in `tests/unit/clock/clock_test.cc`

## Symptom

When the replacement began, the uncertainty of some nodes rose from 141 ms to 224 or 272 for 0.6 s, and they withheld versions for that time.

## Cause

In a large cluster, the first 18 members poll the time servers during a change, because one of them may have to complete it. The first request waits for the handshakes of a new connection,
and the next follows 0.6 s later. Direct bounds always replaced relayed ones, however wide they were.

## Fix

A node of a large cluster that is no time server keeps its relayed bounds if they are narrower, have the lower upper bound, and overlap the direct ones.
Those are the bounds that it would have without the direct polls.

## Cost

None is known.
