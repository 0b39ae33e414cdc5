# K443: A list edit restores an element that a slow write has removed

- **State:** fixed
- **Found by:** the simulation from the CQL frame
- **Test:** `tests/regression/conditional_writes/test_serial_order.py`, `ReservationTest` in `tests/simulation/reservation_test.cc`

## Symptom

Without a fault or a condition, a logged batch deletes a row while another client runs `SET l[0] = 8`. Both succeed, and the row has
`l = [8]`. On `[1, 2]`, `l[0] = null` and a slightly later `l[0] = 8` give `[8, 2]`. No order explains either result (P6.2).

## Cause

The edit waited only for the version lead ([K226](K226-index-update-lost-to-assignment.md)). A batch, another edit, a late write and one
that waits for its connection all reach the replicas after that.

## Fix

These writes have [reservations](../reservations.md#list-edits-beside-other-plain-writes), for which the edit now waits.

## Cost

Deletions by index from several clients run in turn, and those that wait for 1.5 s are refused.

## Evidence

Without the fix, no order explained 22 of the test's 351 pairs of plain writes. With it, every result had one.
