# K1276: The retry of a refused write loses to a timed-out `DELETE` with its timestamp

- **State:** fixed
- **Found by:** a tester (a model) of the fix of K1122
- **Test:** `DelayedStatementTest.RetryOfRefusedWriteDoesNotLoseToTimedOutDelete`

## Symptom

A `DELETE` and an `INSERT` with one timestamp were pipelined to an isolated node. The retry of the `INSERT` on another node was acknowledged, and deleted after the heal, in 10 of 10 trials (P9.4). Release 0.6 has this too.

## Cause

The timeout of the `DELETE` releases the refusal of [K1270](K1270-retry-of-refused-write-is-lost.md) while the `DELETE` can still take effect. The retry's search finds nothing, and the `DELETE` wins by rank.

## Fix

After a write's `WriteTimeout`, the connection holds such refusals until that write's timestamp is over 7 s old. No node accepts the retry then.
An attempt that does not wait for the refusal, as after the client's own timeout, is [K1273](K1273-overlapping-attempt-undoes-tied-write.md).

## Cost

Those refusals take up to 7 s.
