# K262: A conditional append follows a slow append that its condition did not see

- **State:** fixed
- **Found by:** a model tester of request order
- **Test:** `tests/regression/conditional_writes/test_conditional_append_beside_slow_write.py`

## Symptom

On the reference WAN, with `l = [0]`, a logged batch through Europe runs `l = l + [1]` and an update by index in another
partition. The west runs `l = l + [2] IF l = [0]` at the same time. Both succeed, and the list is `[0, 1, 2]`. The serial orders
give `[0, 2, 1]` or "not applied" (P6.2, and the linearizability in `docs/conditional-writes.md`).

Prepends give `[2, 1, 0]`. A slow `l = l - [0]` beside `l = [0, 2] IF l = [0]` is acknowledged and lost: the list is `[0, 2]`.

## Cause

`SlowWriteGuard::Check::search_overwrites` (`coordination/slow_write_guard.cc`) checks only `LaterWrites::overriding_versions`.
`ConflictDetector` reports later appends and prepends in `list_additions`. The removal has only a tombstone for the old key, which
the new elements do not override.

## Fix

`ConflictDetector` also reports the later changes of a list that may not commute with the write's edit: an addition at the same end, any
change but an append beside an update by index, and any element change beside a removal. The guard answers `WriteTimeout` if a ballot made one.

## Cost

A tombstone does not show the removed value, so a slow removal also times out beside a conditional append of another value.

## Evidence

The append showed in 9 of 9 trials, and in 2 of 6 on release 0.4. The prepend and the removal showed in 3 of 3 each. With a scalar
cell, the batch got `WriteTimeout` in 3 of 3. With a faster batch, the condition was refuted in 3 of 3.

The tests fail without the fix and pass with it.

## Replacement

A [reservation](../reservations.md) replaces this fix. The checks of list changes in `ConflictDetector` are gone; the guard compares the columns of footprints.
