# K151: Some literals and selectors that Cassandra accepts are refused

- **State:** open, not reached
- **Found by:** a model tester of clients and connectors
- **Test:** `tests/regression/test_cassandra_compatibility.py::test_cassandra_statement_is_accepted`
- **Known issue:** Unlike Cassandra, Tidemark refuses timestamps with a zone name or hour 24, `ttl` of an element or field, `abs` of a small constant for a `bigint`, and `""` for a number in JSON.

## Symptom

These get `Invalid`: timestamps with `CET`, `Europe/Paris` or `24:00:00`; `ttl(m[1])`; `abs(-5)` for a `bigint`; and
`""` for a number in `INSERT JSON`, although `SELECT JSON` prints an empty value that way. This breaks CQL.1, since
docs/cql.md lists none of them.

## Cause

`read_zone_offset_minutes` and `read_nanos_of_day` (`cql/types/temporal.cc`), `make_cell_metadata`
(`cql/query/generic_functions.cc:37`), `compile_overloaded` (`cql/query/call_compiler.cc`), which ignores the expected
type, and `parse_scalar` (`cql/types/scalar_text.cc`).

## Evidence

All six cases failed in 2 of 2 runs, and passed on Cassandra 5.0.9.
