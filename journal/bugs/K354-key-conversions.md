# K354: A JSON decimal, and `to_date` before 1970, give other keys than in Cassandra

- **State:** fixed
- **Found by:** a model tester of clients and connectors
- **Test:** `tests/regression/cql/test_literal_conversions.py`

## Symptom

`INSERT JSON '{"k": 1.50}'` stores the decimal 1.50, but 1.5 in Cassandra 5. As a partition key, `WHERE k = 1.5` then finds the
row only there. `to_date('1960-05-01 12:00:00+0000')` is 1960-05-01, but 1960-05-02 there. Tidemark's results are the more
accurate ones, but `docs/cql.md` lists neither difference (CQL.1).

## Cause

`TermBuilder` (`src/cql/types/json.cc`) keeps a number's text, whereas Cassandra's result has the digits of a double.
`encode_millis` (`src/cql/query/scalar_functions.cc`) rounds days down, whereas Cassandra rounds toward 1970.

## Evidence

Both showed in 2 of 2 comparisons with Cassandra 5. `to_date` of an instant in 2020 was equal. Tidemark also refused these, which
Cassandra accepted: the timestamp `'now'`, the `inet` values `'[::1]'` and `'010.1.1.1'`, a null in a selected list `[a, b]`, and
an unset value in `IF v IN (?, 1)`. They have no test.

## Fix

Tables that are created in format 5 convert as Cassandra does (`ConversionRules`). Changing all tables would have hidden the rows that 0.5 stored under
such keys, and split one key between the coordinators of a mixed cluster. A JSON number that a double cannot hold keeps its digits, since Cassandra's
result loses a part of an acknowledged value. An unset value in an `IN` condition is skipped, as in `ColumnCondition`. `docs/cql.md` lists the other refusals.
