# K150: Some bind markers have other names than in Cassandra

- **State:** fixed
- **Found by:** a model tester of clients and connectors
- **Test:** `tests/regression/cql/test_cassandra_compatibility.py::test_bind_markers_have_cassandra_names`

## Symptom

The markers of `(c, d) > (?, ?)` are `(c,d)[0]` and `(c,d)[1]` instead of `c` and `d`. That of `(c, d) IN ?` is
`in((c,d))` instead of `in(c,d)`, and a set element's is `key(e)` instead of `value(e)`. This breaks CQL.1.

## Cause

`compile_operands` (`cql/query/restrictions.cc:92`) names the tuple, and `compile_composite` appends an index.
`compile_element` in `term_compiler.cc` and `write_planner.cc` treats a set like a map.

## Fix

`compile_column_values` names each marker after its column, and a set element is `value(e)`. A program that binds
by the old, undocumented names must use the new ones.

## Evidence

All four cases failed in 2 of 2 runs, and passed on Cassandra 5.0.9. They pass with the fix.
