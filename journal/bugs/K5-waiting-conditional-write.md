# K5: A waiting conditional write undoes a later delete

- **State:** fixed
- **Found by:** a model tester of the known faults
- **Test:** `tests/regression/conditional_writes/test_conditional_order.py::test_conditional_write_that_fails_over_undoes_no_later_write`

## Symptom

Conditional writes that waited for a paused replica undid a delete and an overwrite that started 0.3 s later (P9.1).

## Cause

Only the coordinator checked the order, before the wait. The mutation then got a version up to 1.8 s later.

## Fix

The proposer's search of K56 starts at the request's own version. It refuses a mutation that would override a write that started
over 50 ms later, or at all later on the same event loop. Ballots are marked in their writer id, and decisions record the latest
start that they applied, so conditional writes are compared by their starts too. A write that a second fault hides from the search
is K140.

Two measures limit the refusals. A queued operation makes a strong read on arrival, and answers "not applied" if that refutes it,
as for a lock that is released later. Rounds take operations in the order of their starts, and hold back those that would overtake
a queued one. The first version did not hold back, and up to 40% of contended overwrites failed while the first region was down.

## Cost

`WriteTimeout` for a conditional write that a conflicting write overtakes, also without a fault. A ballot of 0.4 counts as a plain
write, so mixed clusters refuse more. No new format; it holds where the proposer runs 0.5.

## Evidence

The test failed without the fix and passes with it. Each reproduction held in 3 of 3 runs. The `serial` simulation catches the
removal of the fix, which is a planted bug.
