# K1795: After a change of the default TTL, a batch with a history is refused before an overwrite

- **State:** open
- **Found by:** the `cql` simulation, seed 880131 with `lists,list_edits,pipelining,batches,alter,retries`; attributed by reading
- **Test:** `DefaultTtlChangeTest.BatchWithHistorySucceedsBeforeOverwriteOfItsPartition`, an expected failure

## Symptom

As [K1702](K1702-batch-conflicts-with-next-write.md), in a keyspace with a history, if a write through another node, 12 ms later, replaces all that the batch changes in one partition. The batch gets `WriteTimeout` without effect.
It is a cost of the fix of [K1642](K1642-waiting-attempt-gets-new-default-ttl.md), which release 0.6 lacks.

## Cause

The late check leaves out a part that has a successor. A restore to a time before that successor would show the batch without this part, so `LateWriteGate::admit_write` refuses it.

## Why it is open

No fix was built. The part would have to enter the history without changing the row. K1642 lost data, so its fix stays.
