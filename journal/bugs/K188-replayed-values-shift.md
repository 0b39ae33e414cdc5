# K188: Beside a TRUNCATE, a batch stores the result of uuid() for now()

- **State:** fixed
- **Found by:** a model tester of limits
- **Test:** `tests/regression/cql/test_generated_values.py::test_now_returns_a_timeuuid_while_another_table_of_the_batch_is_truncated`

## Symptom

A logged batch writes `uuid()` to one table and `now()` to another, while the first is truncated. It is acknowledged, and the
second table's `timeuuid` column holds a random UUID of version 4 (CQL.1). Other such batches get `WriteTimeout`, "the schema
or the role changed during the write".

## Cause

`Evaluator::store_generated_value` (`src/cql/query/expression.cc:113`) replays values by the count of calls in the whole
request. The repetition skips the truncated table's statement (`precedes_generation` in `WriteExecution::add_writes`), so
each later call gets the value of an earlier one.

## Fix

Generated values are kept by statement index and write index, and the replay starts at index 0 for each write. A skipped write
therefore shifts no other's values.

## Cost

One small allocation for each write statement.

## Evidence

It repeated in 3 of 3 runs. Over six truncations, 44 of 1,582 batches stored a wrong value and 142 timed out. With a constant
instead of `uuid()`, and on release 0.4, there was no wrong value and no error.

The fixed case of the test failed without the fix, and passed with it in 3 of 3 runs.
