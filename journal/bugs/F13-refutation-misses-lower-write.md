# F13: A conditional list edit is refuted by a state that no serial order has

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `DelayedStatementTest.RefutationOfListEditSeesLowerWrite`, `RefutationOfOvertakenWriteSeesLowerWrite`

## Symptom

A slow batch sets `status = 1, paid = true`, and a later write `status = 2`. `SET steps[0] = 9 IF status = 2 AND paid = true` then answers
`(false, 2, false)`, although the batch precedes both (CAS.6).

## Cause

A list edit that failed on a local read, and a delayed write that a later one had overtaken, were refuted by a serial read. That raises no barrier.

## Fix

Both send an ordinary conditional write instead, with no change, the same tested cells, and a condition that is always false. The coordinator
evaluates its rows. So there is no second way to check a condition, and proposers of release 0.6 need no change.

## Cost

These refutations wait for the farthest region instead of the nearest, and refuse lower writes of the tested cells, as other refutations do.
