# K202: A stalled DROP TYPE undoes a later CREATE TYPE IF NOT EXISTS

- **State:** open, not reached
- **Found by:** a model tester of write order
- **Test:** `tests/regression/test_stalled_type_drop.py::test_stalled_drop_keeps_type_that_is_created_after_another`
- **Known issue:** A `DROP TYPE` that a short partition delays can drop the type after a later `CREATE TYPE IF NOT EXISTS` has succeeded. Await the drop's answer first.

## Symptom

A partition stalls `DROP TYPE b`. After 1.2 s, another node acknowledges `CREATE TYPE IF NOT EXISTS` for the types `a` and
`b`. When the partition heals, `b` is dropped (P9.1).

## Cause

`create_type` (`catalog/type_operations.cc`) records no start if any subject has a recent addition, but the drop checks
only its own subject.

## Evidence

It occurred in 2 of 2 trials, after 0.6 and 1.2 s. Without the statement for `a`, the drop was refused in both. After 1.8 s
it had already failed.
