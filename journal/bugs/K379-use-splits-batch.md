# K379: USE moves the rows of an earlier, unanswered batch into the next keyspace

- **State:** fixed
- **Found by:** a model reviewer of the request path
- **Test:** `PipeliningTest.LaterUseMovesNoEntryOfABatchThatYields` and `PipeliningTest.EveryKindOfRequestFollowsASlowUse` in `tests/unit/cql/pipelining_test.cc`

## Symptom

Without a fault, one connection sends a batch of 1,000 unprepared inserts with unqualified table names, and then `USE`. Both succeed,
and 983 rows are in the new keyspace (P9.4). Conversely, a statement behind an unanswered `USE` could get the old keyspace.

## Cause

The connection's keyspace was read whenever a text was compiled: after a wait in the tenant's queue, after each yield of a batch, and
again when a statement had become stale. A `USE` set it when it was answered, in no order with other requests.

## Fix

The [sequencer](../request-sequencer.md) gives each frame its keyspace on arrival, and replaces it only with that of an earlier `USE`. A
request with a text waits for the answers to those.

## Cost

Unprepared statements behind a `USE` wait for it, even if their names are qualified.
