# K313: With `--ignore-collection-ttls`, an import gives a permanent list element a TTL

- **State:** fixed
- **Found by:** a model tester of the operator's tools
- **Test:** `tests/regression/imports/test_import_of_expiring_duplicate.py`

## Symptom

The source has `['a', 'b']` without TTLs. During the import, the application appends `'a'` with a TTL to both sides. The copy
reports "0 differ" and ends the import. After the TTL, the source has `['a', 'b']` and the target `['b', 'a']` (IMPORT.3, IMPORT.5).

## Cause

`align_list_elements` (`src/cli/import/import_row.cc`) matches a live element with the first equal one of the source. Since the
fix of K274, equality ignores the expiry, so the appended element takes the first position. The comparison ignores it too.

## Fix

If the source's TTLs are unknown, an appended element with a TTL matches the last possible equal element, and a prepended one the first.
Cost: if a write by index gave a TTL to an element that has several possible matches, the row is not repaired, and counts as different.

## Evidence

It showed in 2 of 2 runs with Tidemark as the source. With another appended value, both passed.
Before the fix of K274, the copy exited with 1 for either value.
With the fix, the test passes, also for 189 sequences of appends and prepends. The write by index has no test.
