# K451: `IF u = {a: null}` and `to_json` of an empty number differ from Cassandra

- **State:** fixed
- **Found by:** a model tester of clients and connectors
- **Test:** `tests/regression/cql/test_null_operands.py`

## Symptom

On a row whose user type column is null and not frozen, `IF u = {a: null}` was applied. `to_json` of an empty `int` was `""`. By Cassandra 5.0's source
(`ColumnCondition.compareWithOperator`, `ToJsonFct`), the first is not applied and the second is `null` (CQL.1).

## Fix

Only an empty collection counts as null in a condition. `to_json` takes an empty value for null, unless it is text or a blob.

## Differences that stay

The same comparison reported four more. `docs/cql.md` lists them.

| Case | Cassandra 5.0 | Why Tidemark differs |
| --- | --- | --- |
| `decimal * int` | `DecimalType.toBigDecimal` converts the integer through a double | The values are equal, except that Cassandra rounds a `bigint` above 2^53. |
| `round` of a huge value | `Math.round` saturates at the bounds of `long` or `int` | That is not the nearest integer. |
| `token(k) = token('')` | The lowest token, as an upper bound, is the end of the ring | No row has that token. |
| A user type named `"date"` | `non_type_ident` permits it | It is refused without effect. Release 0.5 would read its stored name as the built-in type. |
