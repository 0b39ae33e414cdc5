# K308: An import stores the values that Cassandra has masked

- **State:** fixed
- **Found by:** a model tester, as a lead that a model developer reproduced
- **Test:** `tests/differential/test_masked_import.py`

## Symptom

With a source role that lacks `UNMASK`, `import copy` stored `****`, reported "0 differ" and ended the import (IMPORT.3).

## Cause

Cassandra 5 does not mark masked values, and the comparison reads the same ones. The manual required the permission, but nothing checked it.

## Fix

`SourceTable::check_schema` reads `system_schema.column_masks`, before the copy and after the comparison. It refuses a table with a mask unless
the role is a superuser or has `UNMASK`, directly or inherited, or `system_views.settings` shows that masking or authorization is off.

## Cost

One more query per table and check with `--source-user`, and four for a masked table. A permission that is revoked and granted again between
the two checks is not noticed.

## Evidence

Against Cassandra 5, the refusal test failed before the fix and passes with it.
