# K387: `NaN` and `-NaN` are two partition keys, and `IF v IN ?` refuses a null element

- **State:** fixed
- **Found by:** a review of release 0.5
- **Test:** `tests/regression/cql/test_literal_conversions.py`, `tests/regression/cql/test_null_operands.py`

## Symptom

Inserts with the keys `NaN` and `-NaN` gave two rows, and one in Cassandra 5. `IF v IN ?` with `[1, null]` got `Invalid` (CQL.1).

## Cause

`parse_scalar` kept the sign of a NaN, which Cassandra's grammar drops. The list of an `IN` condition was validated like a stored list.

## Fix

In tables that are created in format 5, text denotes one NaN. Earlier tables keep both keys, so each stored row stays reachable by the literal that wrote it.
A bound partition key keeps its bytes, as in Cassandra. The list of an `IN` condition may hold nulls. The Python driver 3.30 sends
an empty value for `None`, which counts as null where Cassandra deserializes it so.

## Keys of release 0.5

The only other change of the key encoding since 0.5 is how `format_leading_digits` divides a long decimal. Its estimate only ever proves a remainder, and a complete
encoding then takes the next, exact step, so the bytes are the same. The test reads a key of 3,400 digits through both releases.
