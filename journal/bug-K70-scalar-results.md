# K70: Four results differ silently from Cassandra's

- **State:** partly fixed
- **Found by:** a model tester of clients
- **Test:** `tests/regression/test_query_results.py`
- **Known issue:** Unlike on Cassandra, the `inet` literal `'::ffff:10.0.0.1'` is another key than `'10.0.0.1'`. Use one form.

## Symptom

`'::ffff:10.0.0.1'` was not the key `'10.0.0.1'`, a long constant was rounded to a double, `1e16 + 1 + 1 - 1e16` summed to 0,
and `'31-01-24'` was a day of the year 31 (CQL.1).

## Fix

A constant without a type is a decimal if a double would lose digits; typing it by
the other operand, as first suggested, is not what Cassandra's source does. `sum` and `avg` of floats and doubles use Kahan
summation with Cassandra's final step. A year needs four digits, in dates too.

## Failed attempt

Parsing a mapped literal to four bytes made the rows that 0.4 had stored under it unreachable (K196), and was undone. A fix has to
apply only to columns that are created in format 4, as decimal scales do since format 2.

## Evidence

The tests failed before the fix. All but that of the address pass with it.
