# K1277: Late writes with equal timestamps are refused more often than necessary

- **State:** partly fixed
- **Found by:** a tester (a model) of the fix of K1122
- **Test:** `tests/regression/write_order/test_write_order.py::test_late_delete_beats_insert_with_the_same_timestamp`; `DelayedStatementTest.LateWritesOfTwoClientsWithOneTimestampSucceed` is an expected failure

## Symptom

These get `WriteTimeout` without effect, and succeed on release 0.6:

- Calls of several clients that stamp one key in the same millisecond and then stall for 40 to 180 ms: 164 of 320 with Node.js, whose generators all count from microsecond 0.
- A connection's overwrite of its own tied write, after 8,192 other requests on its event loop.
- The retry of a committed late write with `now()`, or of a logged batch that deletes a partition and inserts into it.

## Cause

Since the fix of K1122, a late write conflicts with any different value of its timestamp unless `SendOrderTracker` remembers it as its own connection's.

## Fix

A late `DELETE` beats a tied write again, unless that has [the rank of a follower](../tied-attempts.md#the-rank-of-a-follower). `test_delete_beats_insert_with_the_same_timestamp` is that of release 0.6 again.

The three symptoms above remain. The first is the price of K1122: the late call of a second client has the bytes of a late attempt of one client's earlier call.
Exempting tied writes without the rank was not built: a client's two calls can use two connections, and attempts could then alternate between them.
Proposed for the others: the sequence numbers of the latest timestamp in each connection, and ignoring a tied tombstone that the mutation contains.

## Cost

An event loop numbers its requests with 26 bits instead of 27.
