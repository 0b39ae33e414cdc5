# K267: After an import, a list update by index overwrites another element

- **State:** fixed
- **Found by:** a model tester of request order
- **Test:** `tests/regression/imports/test_edit_of_imported_list.py`

## Symptom

During an import, dual writes append to a list, update index 0, and remove a value while the second comparison runs. The import
exits with 0, and both sides hold `[X, b, c, e]`. Afterwards, `SET stops[2] = 'Y'` succeeds and gives `[Y, b, c, e]`: the
acknowledged `X` is lost (CQL.1, P1.5).

## Cause

`align_list_elements` (`cli/import/import_row.cc`) gives leading elements 21-byte keys with the prefix of assigned ones, and gives
those behind a live element that element's key plus a suffix. `get_assigned_element_key` (`model/list_element_key.h`), from the
fix of K208, cuts every such key to 21 bytes. `RowWriter::set_list_element` then writes to the updated key of the live element. By
the code, `delete_list_element` likewise deletes a live element that was updated in place before format 4.

## Fix

`get_assigned_element_key` accepts only a 21-byte key, alone or followed by the byte 1. Elements with longer keys are edited in place.

## Evidence

The test failed in 2 of 2 runs. Without the update of index 0, it passed in its one run.

Those runs preceded the fix. The test passes with it.
