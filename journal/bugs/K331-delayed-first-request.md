# K331: While the cluster time is ahead, a connection's delayed first write loses to an earlier one

- **State:** fixed
- **Found by:** the simulation (`driver` seed 3554581732 on `c0f8dfc`)
- **Test:** `tests/regression/write_order/test_delayed_first_request.py`, and `ClockTest.OverlappingRestartsKeepTheClusterTimeAtTheWallClocks` in `tests/unit/clock/clock_test.cc`

## Symptom

A write that was resent after 550 ms beat an acknowledged one that started 940 ms after it (P9.1). Its client's clock was an hour behind, but
was measured correctly. The later write's client and all nodes had correct clocks, so this is not [K295](K295-delete-of-lagging-client-is-undone.md).

## Cause

1. Three time servers restarted within two seconds. The first started its clock while the last one's ceiling was still 1.45 s ahead, and
   waited for only 0.5 s of that. The cluster time was then 0.95 s ahead of the wall clocks, which takes over two hours to slew away.
2. The later write's connection was new, and its requests were delayed by 375 ms. `ClientClock::select_offset` then assumes that the client follows the
   cluster time, so the version was 0.95 s too low. As in K295, the conflict search cannot see an uncommitted write.

## Fix

Without a running peer, a time server defers its start until the wall clock is within 0.5 s of each peer's ceiling, unless that is over 3 s ahead.

## What remains

A backward step of the wall clocks also leaves the cluster time ahead. The regression test shows the second cause after such a step.
The request is the same as one that is delayed for longer and whose client's clock did not step, and that one must lose.
[K328](K328-delayed-write-after-clock-stop.md) is the same ambiguity with the opposite sign.

## Cost

After overlapping restarts of all time servers, or a cold start with wall clocks that are slightly behind, writes resume up to 2.5 s later.

## Evidence

Without the fix, the unit test's cluster time was ahead by 0.3 to 1.5 s. Local processes restarted too slowly to show the first cause.

The fix moved `damage` seed 57 to a run that destroyed all three copies of an entry, because the injector's limit of two did not count
unconfirmed entries. It now counts them.

## Fix in release 0.6

From format 5, no node chooses between the cluster time and the wall clocks for a connection. See [uncalibrated timestamps](../uncalibrated-timestamps.md).
