# K338: After `recover`, a column of a redefined type returns values of other fields

- **State:** fixed
- **Found by:** a model tester of the operator's tools
- **Test:** `tests/regression/recovery/test_recovery_of_redefined_types.py`

## Symptom

A recovery loses `CREATE TYPE price (net int, tax int)` and the addition of a column of that type. The type is created again as `(tax int,
net int)`, and the column is added again. On intact shards, `tax` returns the value of `net`. With `net bigint`, the node sends 4 bytes that
the Python driver cannot decode (RECOVER.2, P1.5). This is a remainder of K81 in format 4.

## Cause

`derive_attribute_id` (`src/catalog/recovery_ids.cc`) hashes the type's name but not its fields, so the new column adopts the lost one's
cells.

## Fix

In format 4 too, the addition of a column with user-defined types stores a definition copy. `recover` restores the types from it, so the
name cannot be created with other fields. A copy omits types above 1 KiB, as in [K81](K81-floors-outlive-descriptors.md), and the
test's case `wide type` is expected to fail. The bug also remains if the restored type is dropped and created differently.

Hashing the fields into the column's id was rejected. After an `ALTER TYPE ADD`, a lost column that is added again would get another id,
and its surviving values would be unreadable.

## Cost

One more write of at most 1 KiB to every shard for each such `ALTER TABLE ADD`.

## Evidence

It showed in 12 of 12 runs of the test. With the original order of the fields, the test passed (2 runs).

## Since release 0.6

A copy includes its types at any size, and `recover` restores the column too, so its type cannot be dropped. Without a copy, as after an addition by
release 0.5, the column that is added again [has another id](../forked-catalogs.md).
