# K4: An acknowledged write loses after a backward step of the client's clock

- **State:** fixed
- **Found by:** the simulation
- **Test:** `tests/regression/write_order/test_write_order.py::test_write_after_backward_step_wins_or_fails`

## Symptom

A write that started after another's acknowledgement was acknowledged and lost (P6.1).

## Cause

A later timely request, or dense timestamps, counted as proof that a late write was delayed. A clock that returns, or a
step as long as a pause, gives the same evidence.

## Fix

Both rules are removed. Only the conflict search admits a late write, so P6 depends on no assumption about the client's
clock.

## Cost

Every late write costs a search. A stalled write that conflicts is refused (K133).

## Evidence

The test failed before the fix and passes with it. The reproduction held in 3 of 3 runs. The `driver` seeds 125900077,
251401449 and 195000611 pass, though a change of the code changes what a seed does. The scenario and the history
recorder draw short forward steps again.
