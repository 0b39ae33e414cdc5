# K1277: Late writes with equal timestamps are refused more often than necessary

- **State:** open
- **Found by:** a tester (a model) of the fix of K1122
- **Test:** `tests/regression/write_order/test_write_order.py::test_late_delete_beats_insert_with_the_same_timestamp`, for a late tied `DELETE`

## Symptom

These get `WriteTimeout` without effect, and succeed on release 0.6:

- Calls of several clients that stamp one key in the same millisecond and then stall for 40 to 180 ms: 164 of 320 with Node.js, whose generators all count from microsecond 0.
- A connection's overwrite of its own tied write, after 8,192 other requests on its event loop.
- The retry of a committed late write with `now()`, or of a logged batch that deletes a partition and inserts into it.

## Cause

Since the fix of K1122, a late write conflicts with any different value of its timestamp unless `SendOrderTracker` remembers it as its own connection's.

## Fix

Not attempted. Proposed: generators with true microseconds; the sequence numbers of the latest timestamp in each connection; and ignoring a tied tombstone that the mutation contains.

## Cost

None yet.
