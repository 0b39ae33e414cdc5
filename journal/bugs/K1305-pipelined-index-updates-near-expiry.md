# K1305: Of pipelined updates by index near an expiry, only the last succeeds

- **State:** fixed
- **Found by:** a tester (a model) of the fix of K1140
- **Test:** `DelayedStatementTest.PipelinedUpdatesByIndexNearExpirySucceed`

## Symptom

On one connection, 20 of 30 updates of list elements that expire within 10 s got `WriteTimeout`, without effect. Release 0.6 completes all.

## Cause

Since the fix of K1140, each learns the expiry from its read, reserves again without commuting, and finds the reservation of its successor.

## Fix

Replacing an expiry changes the indexes only from that expiry on. So the second reservation keeps its class, with that time as its end (`serial/commutation.h`), and conflicts only with the edits from then on.

An update that sets a TTL of up to 10 s still commutes with nothing. A higher update of its element would otherwise miss that expiry, and so not make the next ones wait.

## Cost

The second round trip of K1140 remains. An acceptor of release 0.6 ignores the end, and so keeps its own K1140.
