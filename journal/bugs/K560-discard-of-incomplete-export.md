# K560: `--discard-exported` deletes copies whose rows the export cannot restore

- **State:** fixed
- **Found by:** code review, after K491
- **Test:** `tests/regression/recovery/test_export_losses.py`

## Symptom

The discard accepted an export that had no schema for a table, which only a warning reported. It also accepted one whose schema lacked a column, or had
a blob for a field, which nothing reported. A column was missing whenever `--schemas-from` named a backup from before its addition, even with `--admin`.

## Cause

The discard compared only the copies' vectors. The export took the first descriptor that it found for a table.

## Fix

The export collects the attribute ids of the stored values, takes the descriptor that describes the most of them, and stores what remains undescribed for
each table and shard. The discard of such a copy needs `--accept-table-loss` with the table's id. See [the schema of an export](../export-schemas.md).
