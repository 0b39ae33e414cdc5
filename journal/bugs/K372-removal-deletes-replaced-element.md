# K372: A removal by value deletes the other value that a conditional write has set

- **State:** fixed
- **Found by:** a model tester of recent fixes
- **Test:** `tests/regression/conditional_writes/test_index_edit_beside_conditional_write.py::test_removal_keeps_conditionally_replaced_element`

## Symptom

On the reference WAN and without a fault, the west runs `SET l[0] = 7 IF l = [1, 2]`. Europe runs `SET l = l - [1]` 0.1 to 0.2 s later.
Both succeed, and the list is `[2]`. The serial orders give `[7, 2]` or "not applied" (the linearizability in `docs/conditional-writes.md`).

## Cause

As in [K360](K360-index-misses-earlier-conditional-write.md), the lower ballot commits after the removal has read the list. The removal's tombstones cover both keys
of the element, so the second read in `ListSelection::misses_conditional_element` cannot see the new value.

## Fix

That of K360: the removal takes a [reservation](../reservations.md), and reads the list after the lower ballot's commit. The second read is gone.

## Evidence

It showed in 3 of 3 trials, as before the fix of K327, and in 8 random pairs, and 11 beside release 0.4. With a delay of 1 s, the list was
`[7, 2]`. A plain update by index is lost in the same way.
The test failed in 10 of 10 runs, and passes with the fix.
