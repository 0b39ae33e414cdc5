# K510: A list edit reports an invalid index because of a later delete

- **State:** fixed
- **Found by:** the `cql` simulation, seed 1733 with `--with faults,conditions,list_edits,lists --without format4`
- **Test:** `tests/regression/lists/test_index_before_later_delete.py`

## Symptom

A client sends `DELETE l[0]`, and then `DELETE` of the row: on another connection, or on the same one while the edit waits for its schema.
The first gets `Invalid`: "Attempted to delete an element from a list which is null" (P9).

## Cause

The edit reads its list some round trips after its version. The search for later writes that have shifted the indexes ran only if every index was in bounds.

## Fix

An error of the evaluation runs that search too, for all higher versions. The edit then gets `WriteTimeout` without effect.
