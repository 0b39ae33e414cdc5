# K1103: A pipelined write overtakes the end of the backfill mode

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `RequestSequencerTest.ExecutionWaitsExactlyForConflictingStatements` in `tests/unit/cql/request_sequencer_test.cc`

## Symptom

A write with an old `USING TIMESTAMP` succeeded, although its connection had first sent the `ALTER TABLE` that ends the backfill mode (P9.4).
No data was at risk, because the mode's lease delays the purge.

## Cause

Of a table's options, only the default TTL was ordered with the connection's writes.

## Fix

`tombstone_gc` is ordered in the same way.

## Cost

Writes to the table that are pipelined behind that statement wait for it.
