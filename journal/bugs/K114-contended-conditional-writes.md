# K114: Contended conditional writes fail beside one failed node

- **State:** impossible
- **Found by:** a model tester, on real processes
- **Test:** `tests/regression/conditional_writes/test_conditional_availability.py`; `SerialStallTest` and `SerialFailoverTest.WriteAtSilentProposerTimesOutOnceOvertaken` in `tests/simulation/serial_failover_test.cc`

## Symptom

With the first region's node paused, six clients on each of 16 keys got 26 and 11 errors in two runs, up to 17 s after the pause.

## Cause

From the code: the two remaining proposers preempted each other again whenever the 5 s of contention ended. Two rounds over their
long link also approached the timeout of 0.9 s, after which a coordinator chose the other proposer as its leader.

## Fix

A proposer keeps redirecting until a period passes without an operation, and the timeout is 1.2 s. A timeout of 1.8 s for only the
second proposer failed writes when that one was the paused node.

A write that waits for a silent proposer can still expire, or be overtaken (K5).

## Cost

Failover from a silent proposer takes 0.3 s longer. A partition that stays busy after contention keeps using the first region's
proposer.

## Evidence

The test passed in its first two runs with the fix. A similar load got 2 errors in one of six runs, both for writes that started
before the pause, so the test remains an expected failure. `SerialFailoverTest.ContendedOverwritesSucceedWithoutTheFirstRegion`
checks the steady state in the simulation; it was not run without the fix.

After the fixes of K186 and K140, one of five runs of the test got 2 errors, 3 s after the pause.

## What cannot be fixed

The later errors were [K442](K442-conditional-writes-livelock.md). What remains concerns a write that is at a proposer when that falls silent.
No other replica knows of it, and its coordinator cannot tell silence from the usual duration of a round. Meanwhile another proposer may apply
a conflicting write that started later. Applying the first one afterwards would undo that write (P9), and the silent proposer may still hold an
accepted decision for it. So `WriteTimeout` is the only right answer.

Deterministic tests cover the recovery and this refusal. The cluster test requires every write to succeed that starts over 3 s after the pause.
