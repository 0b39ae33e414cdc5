# K1122: Late attempts of two calls with one timestamp can alternate

- **State:** fixed for an attempt that follows the other write's commit; the rest is [K1273](K1273-overlapping-attempt-undoes-tied-write.md)
- **Found by:** the `cql` simulation, once it sent equal timestamps, and a tester (a model)
- **Test:** `tests/regression/write_order/test_connection_order.py::test_late_attempt_does_not_undo_late_write_with_its_timestamp`

## Symptom

One client sends two writes of one cell with the same timestamp, and its driver makes further attempts of both. Reads show one value, then the other, and then the first again.
It showed in 2 of 1,500 seeds with faults, equal and mixed timestamps, and in 10 of 10 trials with a client stall of 50 ms.

## Cause

Ties are ordered by a counter that each attempt gets anew. Two late ones are ordered by their event loops' sequence numbers, and the conflict search ignored lower versions.

## Fix

The search of a late write counts every write of another connection with its timestamp as concurrent (`ConflictDetector::count_tied_writes`).
Exempting its own connection keeps the late pipelines of clients with millisecond timestamps working. [The options](../tied-attempts.md).

## Cost

A late write, even a `DELETE`, that ties with another connection's different value gets `WriteTimeout`. An event loop records the connections of its last 8,192 requests' writes, in 128 KiB.
