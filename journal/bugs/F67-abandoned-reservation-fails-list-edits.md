# F67: After a short pause, list edits of uncontended rows fail for many seconds

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `DelayedStatementTest.ReservationOfPausedCoordinatorFailsNoLaterStatement`, `BarrierTest.WriteIsRefusedAfterLeaseOfItsReservation`

## Symptom

After a node was paused for 3 s or killed, edits of the lists that it had been editing got `WriteTimeout` for 8 to 15 s more. So did conditional writes.

## Cause

A reservation blocked its cells until its write could no longer take effect. That was needed before barriers existed.

## Fix

A reservation delays others for 1.2 s after its coordinator's last call, which is less than they wait. Their barriers then refuse its write.

## Cost

A reserved write that takes over 1.2 s can be overtaken, and gets `WriteTimeout` without effect. Acceptors of release 0.6 keep their reservations.
