# K801: A region that is cut off saturates its nodes with repeated attempts

- **State:** fixed
- **Found by:** the scenario on 30 machines
- **Test:** `QueryEngineTest.WaitsOneSecondForClockWithFewAttempts`, `RetryBudgetTest.ReadInCutOffRegionIsRefusedAfterFewAttempts`

## Symptom

While europe was cut off, each of its nodes used 0.8 cores instead of 0.3, for 400 writes/s and as many reads. The nodes shed requests as overloaded,
also in the first seconds after the heal.

## Cause

A write without a clock was executed again every 10 ms for a second, which is 100 times. A read that no replica accepted was repeated every 25 ms, which
gave 48 messages to other regions. Drivers send three attempts of each. The first loop also runs on a node that loses its clock in an overload.

## Fix

Both delays grow: a write makes 14 attempts, and a read 6, in the same time. A request can therefore continue up to 140 or 200 ms after the cause has ended.

On 30 local nodes with spare cores, europe's CPU time during the cut fell only from 5.3 to 5.0 cores, against 2.0 before the cut: the loops now sleep between
their timers, and wake-ups dominate. The share of repeated executions in the profile fell from about 40% to 12%.
