# K300: A damaged snapshot source delays convergence beyond 30 s

- **State:** fixed
- **Found by:** the simulation
- **Test:** `tests/simulation/backlog_test.cc`, `SmallLogCapTest.DamagedSnapshotSourceIsReplacedQuickly`

## Symptom

One of 2,000 `damage` seeds converged 48 s after the faults had ended (P2.1). One replica had bad blocks, and both others needed snapshots.

## Cause

A source whose export fails sends no reply. Each catch-up chose that nearest source first, and waited for over 12 s before it tried the other.
Three such waits followed each other.

## Fix

The first attempt of a catch-up is abandoned 2 s after a timeout, or after as long as it had made progress. Later attempts keep the 12 s, so
a slow source still finishes. A reply for failed exports was not added, because sources of earlier releases would not send it.

## Cost

If a source stalls, a catch-up can repeat up to 12 s of its copy once. No format change.

## Evidence

The test fails without the fix, and passes with it. The seed, 2711270489 on `4139d54`, converges in time with the fix.
