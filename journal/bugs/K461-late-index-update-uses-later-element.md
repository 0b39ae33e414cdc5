# K461: A late update by index uses an element that a later write appended

- **State:** fixed
- **Found by:** the simulation (`cql` on `8e2ec1b`)
- **Test:** `QueryEngineTest.RefusesLateUpdateByIndexOfElementWithHigherVersion` in `tests/unit/cql/query_engine_test.cc`

## Symptom

A logged batch prepends to the list of one row and sets `l[0]` of another, whose list is empty. A second client then deletes the first row, and
appends to the empty list. All are refused by one node, and succeed on the next. The prepend loses to the delete, which puts the batch
before the append, where its index is out of bounds. `docs/write-order.md` promises `WriteTimeout`.

## Cause

The batch was late. It compared the element with the highest version visible at its arrival, and left lower ones to the conflict search.
That search counts a request that the same event loop stamped later as a successor, so it admitted the batch below the append.

## Fix

`RowWriter::set_list_element` compares the element with the write's own version, as it does for a timely write.

## Evidence

One seed of several thousand: 100262 on `6542dca`, which passes with the fix.
