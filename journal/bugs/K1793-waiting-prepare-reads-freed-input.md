# K1793: A PREPARE that waits for a schema change reads freed memory

- **State:** fixed
- **Found by:** the `cql` simulation under AddressSanitizer
- **Test:** `PipeliningTest.PreparationThatWaitsForItsTableReadsNoFreedInput`

## Symptom

A `PREPARE` is pipelined behind the `CREATE TABLE` of its table. The node copied its frame from an input buffer that had been freed or reused. The copy was never used, so
no answer was wrong, but the node crashes if those pages are unmapped. No crash of a real node was seen. Release 0.6 has the same code.

## Cause

`run_in_order` copies the borrowed body before every wait. That is valid before the request's first suspension, but the wait for a repetition follows the lookup of the table.

## Fix

That wait copies nothing. The statements and batches that are decoded again have copied their body before. The other uses of the body were read for the same mistake.

## Cost

None.
