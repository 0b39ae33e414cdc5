# K151: Some literals and selectors that Cassandra accepts are refused

- **State:** fixed
- **Found by:** a model tester of clients and connectors
- **Test:** `tests/regression/cql/test_cassandra_compatibility.py::test_cassandra_statement_is_accepted`

## Symptom

These get `Invalid`: timestamps with `CET`, `Europe/Paris` or `24:00:00`; `ttl(m[1])`; `abs(-5)` for a `bigint`; and
`""` for a number in `INSERT JSON`, although `SELECT JSON` prints an empty value that way. This breaks CQL.1, since
docs/cql.md lists none of them.

## Cause

`read_zone_offset_minutes` and `read_nanos_of_day` (`cql/types/temporal.cc`), `make_cell_metadata`
(`cql/query/generic_functions.cc:37`), `compile_overloaded` (`cql/query/call_compiler.cc`), which ignores the expected
type, and `parse_scalar` (`cql/types/scalar_text.cc`).

## Fix

Zone names come from the time zone database, so the package depends on `tzdata`. `ttl` and `writetime` select the cells of an
element, slice or field. An overload is chosen by the expected type too, and `""` is the empty value of each type that has one.

Two refusals remain, and docs/cql.md lists them: parts that are nested more deeply, and abbreviations such as `CST`, which name
several zones.

## Evidence

All six cases failed in 2 of 2 runs, and passed on Cassandra 5.0.9. They pass with the fix. The added cases (summer time, a skipped hour, `writetime` of parts) were not run on Cassandra.
