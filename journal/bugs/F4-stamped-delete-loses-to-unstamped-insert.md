# F4: A write with a timestamp loses to its connection's earlier write without one

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `tests/regression/write_order/test_connection_order.py`, `simulation_cql_timestamp_seeds`

## Symptom

An `INSERT` without a timestamp and a `DELETE` with one left the client together. Both succeeded, and the row existed, in 20 of 20 trials.

## Cause

The insert is dated by its arrival, which follows the delete's timestamp. Only equal timestamps were checked.

## Fix

[One check of the final version](../connection-order.md) also compares the writes with and without a timestamp.

## Cost

One of such a pair gets `WriteTimeout` without effect, even if they change different rows of the partition.
