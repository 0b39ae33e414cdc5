# K430: After the cluster time is set back, a truncated table discards every write

- **State:** fixed
- **Found by:** a model reading the code
- **Test:** `RemovalTimeTest.RemovalResetsAGenerationStartAfterTheClockWasSetBack` in `tests/unit/catalog/delayed_change_test.cc`, and `QueryEngineTest.RefusesWriteBeforeGenerationThatStartsInTheFuture` in `tests/unit/cql/query_engine_test.cc`

## Symptom

A table is truncated while the cluster time is far ahead, and a recovery then sets that time back. Every write to the table precedes
its generation, and is acknowledged and discarded. Another `TRUNCATE` does not help, because the fix of
[K334](K334-delayed-truncate-lowers-generation-start.md) never lowers the start.

## Fix

A [removal time](../removal-time.md) has always passed when it is stored, so one in the future is invalid. A write that precedes such a
generation gets `WriteTimeout`, with the remedy. A removal or creation ignores a stored time that is over 2 s ahead.

## Evidence

Shown in the two unit tests, not on a cluster.
