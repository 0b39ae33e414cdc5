# K77: A restore changes the scale of a decimal key

- **State:** fixed
- **Found by:** a model tester of backup
- **Test:** `tests/regression/backup/test_backup_files.py::test_restore_keeps_scale_of_decimal_key`

## Symptom

A row that two writes had addressed as 1.5 and 1.500 was restored with 1.5 (BACKUP.2, CQL.3).

## Cause

A read takes the scale from the newest cell, and a backup has no versions.

## Fix

The backup gives all cells of a row the scales of its newest cell, also if the row spans blocks.

## Cost

Tables with clustering scales are scanned twice, and a row with a decimal key once more for each block that it spans.
Existing backups lack the information.

## Evidence

The test failed without the fix and passes with it. The reproduction held in 3 of 3 runs.
