# K53: The repair of a block truncates a large row

- **State:** fixed
- **Found by:** a model tester of storage
- **Test:** `tests/regression/damage/test_repair_of_large_rows.py`, `tests/unit/cluster/repair_model_test.cc`

## Symptom

After one bit flipped in a file whose last key was a split row, `QUORUM` returned 256 of its 2,000 elements (P12.4,
P5.2).

## Cause

The damaged range ended at the row's key plus a zero byte. The bytes of a cursor within the row sort after that, so the
fetch ended after the first chunk, having removed the whole row.

## Fix

The fetch, the source's search for its own damage, and the scrub's repair compare decoded cursors. The fetch removes
records by key, never by cursor. Backup and the conflict search compare cursors only with token prefixes or after
decoding them.

A row that 0.4 has truncated is restored by the scrub, from the other replicas.

## Cost

None. No format or protocol changes, so it holds before finalization.

## Evidence

The cluster test returned 256 elements without the fix, and passes with it. The reproduction held in 3 of 3 runs.
