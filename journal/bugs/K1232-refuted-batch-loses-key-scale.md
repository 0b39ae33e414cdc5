# K1232: A refuted batch returns a decimal key without its scale

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `tests/regression/cql/test_decimal_results.py`

## Symptom

A refuted conditional batch returned the clustering key `3.00` as `3`, if `UPDATE` had created the row and the tested column was null.

## Cause

The scale is that of the newest cell, and the conditions read only the tested ones.

## Fix

A batch that shows keys but not whole rows asks for the prefix of the newest cell, as `SELECT` does. The ordering of refutations does not count that cell as a selected one.
Single statements show either no key or the whole row.

A batch that changes only static columns still shows the scale of the last `INSERT` of the first row, because the prefix would replace the row marker that selects that row.

## Cost

Only for such batches on a table with a decimal clustering key: contending ones are not refuted within the round of their predecessor, and a row
with over 65,536 cells is refused (K117).
