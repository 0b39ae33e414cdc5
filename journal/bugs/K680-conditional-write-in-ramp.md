# K680: While the version lead falls, a conditional write undoes a write that started up to 100 ms later

- **State:** fixed
- **Found by:** the simulation, scenario `cql`
- **Test:** `BarrierTest.ConditionalWriteUndoesNoLaterWriteInRamp` in `tests/simulation/reservation_test.cc`

## Symptom

Without a fault, a pipelined `DELETE ... IF` erased an acknowledged `UPDATE` that had started 62 ms after it. The limit is 50 ms. It showed in 1 of
800 seeds, 8 s after the cluster's founding, in a build whose unrelated planted bug had shifted the timing. Seed 8821089 showed it on the unchanged `b9a62c8`.

## Cause

The proposer compares versions. When the constant between timestamps and versions falls, here from 100 to 30 ms, versions advance at half the rate
of timestamps, so 50 ms of versions span 100 ms.

## Fix

The coordinator marks an operation whose next 50 ms of versions meet a ramp, also a proposed one, and the proposer halves the window for it.

Not chosen: a window of 25 ms at all times, which would refuse more contended writes.

## Cost

During a ramp, which lasts at most 2 s, such a write is also refused without effect beside an unstamped write that started 25 ms later.
