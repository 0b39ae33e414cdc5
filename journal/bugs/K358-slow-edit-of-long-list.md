# K358: A slow removal from a long list misses a conditional append

- **State:** fixed
- **Found by:** a model developer, from a lead in the code
- **Test:** `tests/regression/lists/test_slow_edit_of_long_list.py`

## Symptom

[K262](K262-conditional-append-beside-slow-write.md) remains in a list of 300 KB. A logged batch removes the first value and sets
`version`, while a conditional write appends that value `IF version = null`. Both succeed, and the value stays (P6.2).

## Cause

In a record that spans several chunks, the search skips the cells outside `ConflictDetector::list_cell_ranges`. For a removal or an
update by index, those ranges hold only the addressed keys.

## Fix

The search of `SlowWriteGuard` covers all elements of a list that the write edits.

## Cost

A slow edit that overlaps an applied conditional write of its partition scans the whole list, with its tombstones.

## Evidence

The removal showed in 3 of 3 trials. An update by index beside a prepend showed in 0 of 3. Both pass with the fix.

## Replacement

A [reservation](../reservations.md) replaces this fix. The guard no longer scans the list.
