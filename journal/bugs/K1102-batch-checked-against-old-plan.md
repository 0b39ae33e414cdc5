# K1102: A batch's kind is checked against a dropped table

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `BatchReplanningTest.KindOfBatchMustFitTheRecreatedTable` in `tests/unit/cql/batch_replanning_test.cc`

## Symptom

After a table was re-created with counters, a logged batch of its prepared `DELETE` succeeded, and a counter batch of it got `Invalid`.

## Cause

The rules for a `BATCH` message were checked once, against the plans that its statements had before the execution updated them.

## Fix

They are checked whenever the execution adopts plans, and a refusal rests on a strong read of the tables.

## Cost

That read, for a batch that is refused.
