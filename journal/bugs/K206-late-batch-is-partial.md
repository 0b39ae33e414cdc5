# K206: A logged batch of a lagging client is applied in part after a TRUNCATE

- **State:** fixed
- **Found by:** a model tester of write order
- **Test:** `tests/regression/truncation/test_late_batch_after_truncate.py::test_batch_of_lagging_client_is_atomic_after_truncate`

## Symptom

`TRUNCATE a` returns. A client whose clock is 1 s behind then sends a logged batch for the tables `a` and `b`. It gets
`WriteTimeout`, and only the row of `b` is stored (BATCH.2).

## Cause

`WriteExecution::submit_mutations` (`cql/query/write_execution.cc`) calls `discard_write` for the part that seems to precede
the truncation, and writes the other parts at once. `discard_write` refuses a late write because it may have started after
the removal, but that does not stop the other parts.

## Fix

An attempt of a late write that has a part before a truncation writes none of its other parts. A coordinator that learns of the
truncation only from a replica has written them by then; that case was not examined.

## Evidence

On the reference WAN it occurred in 3 of 3 trials with lags of 1 and 1.4 s, and not with 0 or 0.5 s. Release 0.4 applied both
parts in all five.

Those runs preceded the fix. With it, the tester's test passes.
