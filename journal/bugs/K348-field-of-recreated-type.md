# K348: `recover` restores no lost field after one whose type was created again

- **State:** fixed
- **Found by:** a model tester of the operator's tools
- **Test:** `tests/regression/recovery/test_recovery_of_redefined_types.py::test_field_after_that_of_recreated_type_is_restored`

## Symptom

A recovery loses `DROP TYPE zone`, its creation with other fields, and the fields `area frozen<zone>` and `city text` of another type. It
restores neither field, and values on intact shards cannot be read by `city` (RECOVER.2). None of the manual's exceptions applies: release
0.5 added two small fields in format 4.

## Cause

`restore_types` (`src/catalog/definition_copies.cc`) discards a whole copy if `merge_types` finds a conflict, here with the surviving,
unused definition of `zone`. `restore_definitions` adds no note for a discarded copy.

## Fix

Fields are only appended, so a newer copy with another field at some index shows that its type was created again. `restore_lost_types` then
replaces the surviving definition. It requires that every table with the old type has been fenced, as its lost `DROP` does, and that all
tables stay valid. Otherwise the type stays, and the command names it.

## Cost

None outside a recovery.

## Evidence

It showed in 12 of 12 runs of the test. Without the first definition of `zone`, the test passed (1 run).
