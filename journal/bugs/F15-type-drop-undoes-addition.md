# F15: An interrupted `DROP TYPE` undoes a later `ALTER TYPE ADD`

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `SchemaRaceTest.InterruptedTypeDropDoesNotUndoALaterAddition`, `SchemaRaceTest.InterruptedDropOfAUsedTypeDoesNotPreventAnAddition` in `tests/unit/cql/schema_race_test.cc`

## Symptom

2 s after the coordinator of a `DROP TYPE` was killed, `ALTER TYPE ADD` succeeded. The replicas then removed the type (P3.9).

## Cause

The addition ignored the drop's mark on its own type.

## Fix

It first finishes the marked drop, with the function that `CREATE TYPE IF NOT EXISTS` uses.

A related fault was found by reading, and has no test: a stalled drop that another node had finished could answer `Invalid` for a use of a re-created
type. It now answers `WriteTimeout` unless the use precedes its mark.

## Cost

None without a concurrent drop.
