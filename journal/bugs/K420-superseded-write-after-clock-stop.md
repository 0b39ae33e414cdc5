# K420: After a stop of its node's hardware clock, a late write is acknowledged and dropped

- **State:** fixed
- **Found by:** the simulation (`driver`, with stops of hardware clocks)
- **Test:** `LateWriteTest.StopOfHardwareClockMakesNoEarlierWriteASuccessor` in `tests/simulation/late_write_test.cc`

## Symptom

A node's hardware clock stops while another node acknowledges a write. Before its next poll, it receives an overwrite from a client whose clock is behind, and
acknowledges it. The first value stays (P6).

## Cause

By the outdated bounds, the first write seemed to have arrived after the second, and to have superseded it. A superseded write is not logged, so no replica's clock revealed the stop.

## Fix

Its acknowledgement waits for a poll that confirms the bounds, as that of a discarded write does. That adds up to 200 ms to superseded writes.

## Evidence

It showed in 2 of 1,500 seeds, and in none of 2,000 afterwards. The test fails without the fix.
