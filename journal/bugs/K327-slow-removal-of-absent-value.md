# K327: A slow removal of an absent list value misses a conditional addition of it

- **State:** fixed
- **Found by:** a model tester of request order
- **Test:** `tests/regression/lists/test_slow_removal_of_absent_value.py`

## Symptom

On the reference WAN, with `l = [0]`, a logged batch through Europe runs `SET l = l - [2], v = 1`. The west runs
`SET l = l + [2] IF v = null` at the same time. Both succeed, and the row is `l = [0, 2], v = 1`. The serial orders give `l = [0]` or
"not applied" (P6.2, and the linearizability in `docs/conditional-writes.md`).

## Cause

The fix of [K262](K262-conditional-append-beside-slow-write.md) recognizes a removal by its tombstones, in
`ConflictDetector::check_list_change` (`model/write_conflict.cc`). A removal that finds no element writes no cell of the list.

## Fix

Such a removal writes a tombstone under `kRemovalMarkerKey` if its request has other changes, so the guard answers `WriteTimeout` as for
any removal. Every format can store that tombstone. This fixes the case in which the ballot is above the removal's version.

A conditional append that starts 0.1 to 0.3 s before the removal has a lower ballot, but commits after the removal has read the list.
The guard now awaits the commit of such ballots for every list edit. `WriteExecution::start_selection_checks` then reads the list again,
and answers `WriteTimeout` if a lower ballot has added a removed value.

## Cost

The list keeps one more tombstone. A slow removal of an absent value times out beside any conditional change of the list's elements.

From format 3 on, a plain list edit reads its lists a second time from the nearest replica, and gets `WriteTimeout` if that read fails.
Within 10 s of a conditional write, it takes one more round trip in that shard, and two in that partition: 0.51 s instead of 0.35 s
from Europe.

## Evidence

It showed in 3 of 3 trials with a conditional append and in 3 of 3 with an assignment, and as often before that fix. With a value that
the list contains, the batch got `WriteTimeout` in 3 of 3.

The lower ballot gave `[0, 2]` in 9 of 12 trials. Both tests pass with the fix.

## Replacement

A [reservation](../reservations.md) replaces this fix. The marker tombstone and the second read are gone; no release has stored that tombstone.
