# K70: Four results differ silently from Cassandra's

- **State:** fixed
- **Found by:** a model tester of clients
- **Test:** `tests/regression/test_query_results.py`

## Symptom

`'::ffff:10.0.0.1'` was not the key `'10.0.0.1'`, a long constant was rounded to a double, `1e16 + 1 + 1 - 1e16` summed to 0,
and `'31-01-24'` was a day of the year 31 (CQL.1).

## Fix

A mapped literal becomes its four bytes. A constant without a type is a decimal if a double would lose digits; typing it by
the other operand, as first suggested, is not what Cassandra's source does. `sum` and `avg` of floats and doubles use Kahan
summation with Cassandra's final step. A year needs four digits, in dates too.

## Cost

A key that 0.4 stored from a mapped literal keeps its 16 bytes, and needs a bound value or `blob_as_inet`. The changelog has
that step.

## Evidence

The test failed before the fix, and passes with it.
