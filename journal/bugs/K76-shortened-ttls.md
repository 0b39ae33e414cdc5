# K76: A pause of the source shortens imported TTLs

- **State:** fixed
- **Found by:** a model tester of backup
- **Test:** `tests/regression/imports/test_import_faults.py::test_pause_of_source_keeps_ttls`

## Symptom

After a pause of 25 s, cells expired 26 s early, with "0 differ" (IMPORT.5).

## Cause

The remaining TTL counted from before the read's first attempt, and the comparison tolerated 60 s.

## Fix

It counts from the attempt that succeeded. A page with TTLs is read again if it took over 2 s, then 4 s, and so on up to
10 s, after which the copy fails. For imported cells the comparison tolerates 14 s.

## Cost

A source that always needs over 10 s for a page with TTLs needs a smaller `--page-size`.

## Evidence

The test failed without the fix and passes with it. The reproduction held in 3 of 3 runs.
