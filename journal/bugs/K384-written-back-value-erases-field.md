# K384: After `ALTER TYPE ... ADD`, a running Python client erases the new field

- **State:** fixed
- **Found by:** a review of release 0.5
- **Test:** `tests/regression/prepared_statements/test_incomplete_user_type_value.py`

## Symptom

A client reads a value with the new field, and writes it back through a statement that it prepared before the addition. All 10 of 10
writes were acknowledged and stored null in that field (DRIVER.3). A `DELETE` with such a key removed another row.

## Cause

The driver encodes only the fields that it knew at `PREPARE`. The fix of [K239](K239-prepared-write-omits-added-field.md) refused
short values only from gocql and the Node.js driver, by name, and only for 1 s.

## Fix

[Every bound value that lacks fields is refused](../incomplete-user-type-values.md), whichever driver sends it.

The finder's reproduction now ends at its stale write, in 3 of 3 runs, with the intended refusal: `Invalid`, "A bound value of type k.address has fewer than its 2 fields".
