# K182: A committed logged batch is reported as not executed

- **State:** fixed
- **Found by:** a model tester of write order
- **Test:** `tests/regression/batches/test_late_batch_answer.py::test_batch_that_is_reported_as_not_executed_has_no_effect`

## Symptom

A logged batch arrives 150 ms after its stamping, during `ALTER TABLE ADD`. All of it is stored, but it gets a `WriteTimeout`
of type `SIMPLE` that says "It was not executed" (P1.5, BATCH.3). `docs/write-order.md` says to execute such a statement
again, which doubles its appends.

## Cause

`WriteExecution::submit_mutations` acknowledges a batch that was committed with stale guards through
`NodeDatabase::discard_write` (`coordination/node_database.cc`). That refuses every late write with `Effect::kNone`, and
`finish_write` describes only this last result.

## Fix

A committed batch has passed its conflict search, so it is acknowledged like a timely one. A timeout says "not executed" only if
no part of any attempt may have taken effect.

## Evidence

It occurred in 6 of 6 column additions, for 2 to 6 batches each. Timely batches and late single writes of the same load all
succeeded.

Those runs preceded the fix. With it, the tester's test passes.
