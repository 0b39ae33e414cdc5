# K1274: An attempt on a new connection undoes an acknowledged write with its timestamp

- **State:** fixed
- **Found by:** a tester (a model) of the fix of K1122
- **Test:** `tests/regression/write_order/test_connection_order.py::test_new_connection_does_not_count_as_a_closed_one`

## Symptom

After two late writes of a cell with one timestamp and the closure of their connection, another attempt of the first won in 9 of 10 trials (P9.4).

## Cause

A connection was identified by its address in the heap, which the next connection reused.

## Fix

It is identified by a counter.

## Cost

None.
