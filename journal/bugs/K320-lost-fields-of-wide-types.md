# K320: `recover` restores fewer lost fields of wide types

- **State:** fixed
- **Found by:** a model tester of the recovery fixes
- **Test:** `tests/regression/recovery/test_recovery_of_tables.py::test_value_with_lost_type_field_is_readable`, `DefinitionCopiesTest`

## Symptom

A recovery loses two fields of a type with 16 others. Release 0.4 added the first, and release 0.5 the second. Neither is restored (RECOVER.2).

## Cause

Since [K286](K286-many-definition-copies.md), the copy of such a type has only the added field. `prepend_fields` fails if the type or an
earlier field is lost and has no copy.

## Fix

Before format 4, a copy has the whole type again, up to 16 KiB. In format 4, every addition has a copy, and no column needs one.

## Cost

Additions before format 4 use as much memory in `recover` as before the fix of K286. If a recovery loses a field of an earlier
release and one added after finalization, both must be added again ([K81](K81-floors-outlive-descriptors.md)).

## Evidence

It showed in 2 of 2 runs. The field was restored in a type with two other fields, and before the fix of K286.
The test passes with the fix.

## Since release 0.6

The test of a field that release 0.4 had added is gone with that release. A missing field now [reserves its index](../forked-catalogs.md).
