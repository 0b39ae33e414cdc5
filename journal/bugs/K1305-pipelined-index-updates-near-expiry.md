# K1305: Of pipelined updates by index near an expiry, only the last succeeds

- **State:** open
- **Found by:** a tester (a model) of the fix of K1140
- **Test:** `DelayedStatementTest.PipelinedUpdatesByIndexNearExpirySucceed`

## Symptom

On one connection, 20 of 30 updates of list elements that expire within 10 s got `WriteTimeout`, without effect. Release 0.6 completes all.

## Cause

Since the fix of K1140, each learns the expiry from its read, reserves again without commuting, and finds the reservation of its successor.

## Fix

Not attempted.

## Cost

None yet.
