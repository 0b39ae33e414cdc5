# F5: One update by index overwrites two elements if another expires between its attempts

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `DelayedStatementTest.RepeatedUpdateByIndexSparesElementAfterExpiry`, `RepeatedUpdateByIndexSparesElementAfterOwnExpiry` and `LateUpdateByIndexIsRefusedOnlyIfExpiryShiftsIt`

## Symptom

The list is `[1 (TTL), 2, 3]`. `SET l[1] = 20` is acknowledged, the 1 expires, and a delayed attempt leaves `[20, 20]` (ORDER.4, P9.2).

## Cause

Each attempt read the list at its own arrival. The check for shifted indexes looks for higher versions, and an expiry has none.

## Fix

The list is read at the write's version. An expired cell is purged only below the closed timestamp, which also refuses the write.

That alone would be wrong for a client whose clock is behind: it would overwrite an element that it has seen expire. So a late edit is refused if an
element up to its index expires between its version and its arrival. See [the decision](../attempt-independent-mutations.md).

## Cost

Such a late edit gets `WriteTimeout` without effect. An attempt that release 0.6 coordinates still has the bug.
