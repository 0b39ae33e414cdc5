# K1271: A late attempt takes the rank of another partition's write, and undoes a tied write

- **State:** fixed for an attempt that follows the other write's commit; the rest is [K1273](K1273-overlapping-attempt-undoes-tied-write.md)
- **Found by:** a tester (a model)
- **Test:** `tests/regression/write_order/test_connection_order.py::test_attempt_with_rank_of_other_partition_does_not_undo_tied_write`

## Symptom

Two writes of one cell are pipelined with one timestamp, and acknowledged. A late attempt of the first restores its value, in 10 of 10 trials.

## Cause

Its connection had sent a timely write of another partition with that timestamp, so it inherited the timely rank. The conflict search ignored the lower version of the second write.

## Fix and cost

Those of [K1122](K1122-attempts-with-equal-timestamps-alternate.md): the search no longer depends on ranks.
