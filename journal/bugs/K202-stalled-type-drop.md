# K202: A stalled DROP TYPE undoes a later CREATE TYPE IF NOT EXISTS

- **State:** fixed
- **Found by:** a model tester of write order
- **Test:** `tests/regression/tables/test_stalled_type_drop.py::test_stalled_drop_keeps_type_that_is_created_after_another`

## Symptom

A partition stalls `DROP TYPE b`. After 1.2 s, another node acknowledges `CREATE TYPE IF NOT EXISTS` for the types `a` and
`b`. When the partition heals, `b` is dropped (P9.1).

## Cause

`create_type` (`catalog/type_operations.cc`) records no start if any subject has a recent addition, but the drop checks
only its own subject.

## Evidence

It occurred in 2 of 2 trials, after 0.6 and 1.2 s. Without the statement for `a`, the drop was refused in both. After 1.8 s
it had already failed.

## Fix

Every `CREATE TYPE IF NOT EXISTS` of an existing type is now recorded, also within 1 s of the type's own creation. It records the
present time in one subject for all types, which each `DROP TYPE` checks. If a stalled drop has already marked the type, the creation
finishes that drop and then creates the type (`DelayedChangeTest.ConditionalCreationFinishesAnAbandonedTypeDrop`).
Both cases of the test failed without the fix and pass with it.

## Failed attempts

Sixty clients each repeated the creation of six types and four tables on the reference WAN, which took 5.6 s before the fix. With a record
for each type it took 27 s, and 8 statements timed out. With one subject that holds the statement's start, it took 19 s.

## Cost

That workload takes 6.7 s. A `DROP TYPE` that takes over 200 ms can be refused while other types of its keyspace are created conditionally.
