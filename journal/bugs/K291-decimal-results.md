# K291: `avg` of decimals, and decimal arithmetic with a float, differ from Cassandra

- **State:** refuted
- **Found by:** a model tester of clients and connectors
- **Test:** `tests/regression/cql/test_decimal_results.py`

## Symptom

The average of 1.50, 2.25 and 4.00 is 2.58, but 2.59 on Cassandra 5. The decimal 1.50 times the float 0.1 is 0.150, but
0.1500000022351741800 there. Tidemark's results are the more accurate ones, but `docs/cql.md` does not list the
differences (CQL.1). This is a remainder of K70.

## Cause

`compute_decimal_mean` (`src/cql/types/arithmetic.cc`) rounds once, whereas Cassandra's result is that of a running mean
rounded after each row. `convert_number` uses a float's shortest digits, whereas Cassandra's result has those of the
float widened to a double.

## Evidence

Both showed in 2 of 2 comparisons with Cassandra 5. Of 100 averages of ten random amounts with two decimals, 31 differed
and 69 were equal. Averages of integers and floats were equal.

## Fix

An operator widens a float to a double before it converts it to a decimal. `CAST` keeps the float's shortest digits, as Cassandra's `CastFcts`
does. The test of the product passes with the fix.

`sum` and `avg` start at a zero of scale 0, as in Cassandra. Before, the sum of 1E+2 and 2E+2 was 3E+2, and their mean was rounded to 2E+2.

A batch that deletes a list and updates it by index was reported to get `Invalid`. In 72 such batches, every result and error equaled that of Cassandra 5.

## Failed attempt

A running mean with each increment rounded half to even, as in Cassandra's `AggregateFcts`, passed the test of `avg`, but was undone as worse
than the bug. A row whose increment rounds to zero does not count: by that formula, 1,000 values of 1.00 followed by 1,000 of 2.00 average
1.00, where release 0.4 returns 1.50.

## Why `avg` stays

Cassandra's result in that example is wrong by a third, and depends on the order of the rows. Tidemark's is the correctly rounded mean.
`docs/cql.md` lists the difference, and the test asserts the exact values of both examples. The product with a float is fixed.
