# K1: An attempt that is delayed by under 50 ms undoes a later delete

- **State:** fixed
- **Found by:** the write pairs test
- **Test:** `tests/regression/write_order/test_write_order.py::test_attempt_that_is_stamped_just_before_a_delete_loses`

## Symptom

A speculative attempt restored a row that its client had deleted since (BRIEF.5, P9.2).

## Cause

A request of up to 50 ms age got the node's upper bound at its arrival as its version.

## Fix

The version is the timestamp plus a lead that all nodes share; see [the third design](../write-order.md#the-third-design).

## Cost

A write is acknowledged after about 130 ms instead of 60 ms on the reference WAN, and after 50 ms on one machine. Clock
replies have two new fields, which older releases ignore. The fix needs no finalization, but both coordinators must run
0.5.

## Evidence

The test failed before the fix and passes with it. The reproduction held in 3 of 3 runs. The write pairs test now counts
every undone pair whose attempts were all stamped before the second write: 0 of 80,000 with four drivers and 133 faults,
of which 19,215 pairs had an attempt within 60 ms.
