# K150: Some bind markers have other names than in Cassandra

- **State:** open, not reached
- **Found by:** a model tester of clients and connectors
- **Test:** `tests/regression/test_cassandra_compatibility.py::test_bind_markers_have_cassandra_names`
- **Known issue:** The markers of `(c, d) > (?, ?)`, `(c, d) IN ?` and set elements have other names than in Cassandra. Bind by position, or name the markers.

## Symptom

The markers of `(c, d) > (?, ?)` are `(c,d)[0]` and `(c,d)[1]` instead of `c` and `d`. That of `(c, d) IN ?` is
`in((c,d))` instead of `in(c,d)`, and a set element's is `key(e)` instead of `value(e)`. This breaks CQL.1.

## Cause

`compile_operands` (`cql/query/restrictions.cc:92`) names the tuple, and `compile_composite` appends an index.
`compile_element` in `term_compiler.cc` and `write_planner.cc` treats a set like a map.

## Evidence

All four cases failed in 2 of 2 runs, and passed on Cassandra 5.0.9.
