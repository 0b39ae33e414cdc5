# K276: A TRUNCATE discards the next write of its connection

- **State:** fixed
- **Found by:** a model tester of the core
- **Test:** `tests/regression/truncation/test_writes_after_truncate.py::test_truncate_keeps_next_write_of_its_connection`

## Symptom

One connection sends `TRUNCATE` and then `INSERT`, without a fault. Both succeed, and the table is empty. P9.4 orders them as sent.
Batches lose their parts for that table in the same way. [K263](K263-requests-overtake-schema-changes.md) covers only conditions.

## Cause

`SchemaSequencer::try_start_write` holds a write only for a change of the default TTL. Holding it would not suffice:
`choose_removal_time` dates the new generation up to 200 ms after the statement's version, and
`WriteExecution::precedes_generation` discards every write that started before that.

## Fix

The write waits for the `TRUNCATE`. If it precedes the new generation, it gets `WriteTimeout` without effect instead of an acknowledgement.
Applying it to the new generation is unsafe: it could undo a later delete that the truncation has removed.

## Cost

The application must execute such a write again, or await the `TRUNCATE`.

## Evidence

4 of 4 inserts were lost without a WAN, and 2 of 2 on the reference WAN. None of 4 was lost if the `TRUNCATE` was awaited.
Release 0.4 also loses 4 of 4.

The tests fail without the fix and pass with it.
