# K281: An insert that waits for a TRUNCATE undoes a later delete

- **State:** fixed
- **Found by:** a model tester of the core
- **Test:** `tests/regression/truncation/test_delete_during_truncate.py`

## Symptom

Node 2 is cut off for 0.8 s. It receives a `TRUNCATE` at 0 s and an `INSERT` at 0.35 s. At 0.65 s, node 0 receives a `DELETE` of that row,
and acknowledges it. After the heal all three have succeeded, and the row exists. That breaks BRIEF.5, P9.1 and P9.2.

## Cause

`has_later_value` in `coordination/conflict_search.cc` ignores tombstones, so the truncation proceeds and erases the delete with the old store.
The new generation starts only 200 ms after the statement. A write that started between then and the delete enters it, where nothing
shadows it. The write pause of [K6](K6-stalled-schema-statement.md) holds exactly such writes.

## Fix

A later tombstone now cancels a delayed `TRUNCATE` or `DROP`, as a later value does. Such a statement
gets `WriteTimeout`, and must be repeated. Undoing the write pause instead did not suffice: both cases of `test_insert_behind_delayed_truncate_loses_to_later_delete` failed.

`test_held_statement_without_conflict_succeeds` required a delayed `TRUNCATE` to erase a later delete, which is this bug's first step.
Its delete now goes to another table, and `test_held_truncate_is_refused_after_delete_of_another_key` requires the refusal in the original case.

## Evidence

It showed in 8 of 8 trials without a WAN, in 0 of 4 without the `TRUNCATE`, and in 0 of 4 on release 0.4. On the reference WAN it showed
in 0 of 8 with the pause alone, and in 4 of 4 if the insert was delayed on its connection until the `TRUNCATE` had returned.
