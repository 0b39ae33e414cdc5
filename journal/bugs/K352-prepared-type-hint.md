# K352: A prepared statement with a type hint stores wrong values after the type is re-created

- **State:** fixed
- **Found by:** a model tester of clients and connectors
- **Test:** `tests/regression/prepared_statements/test_prepared_type_hint.py`

## Symptom

The Python driver prepares `INSERT ... VALUES (?, to_json((parcel) ?))`. The type `parcel (weight int)` is dropped and created
again with `weight float`. The statement is still accepted, and stores a weight of 1.0E-44 for 7 (DRIVER.3).

## Cause

`append_signature` (`src/cql/session/compiled_statement.cc`) identifies a bound user type by its name and the table's id, because
a type only grows while a table uses it. The statement's table need not use a hinted type.

## Evidence

It showed in 2 of 2 runs. Before the re-creation, the statement stored the right value.

## Fix

The id also covers the fields of each marker with a user type that none of the statement's tables uses (`find_hinted_bind_columns`). A first
version did so only for tables created in format 4, which left older tables wrong, and still changed the ids of release 0.5 for the others.

## Cost

Release 0.5 computes another id for such a statement, so it fails without effect on the nodes of one release during an upgrade. Adding a column
of that type to the table changes the id too.
