# F3: A request between two writes with equal timestamps disables their check

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `tests/regression/write_order/test_connection_order.py`, `simulation_cql_timestamp_seeds`

## Symptom

Of `DELETE` (T), `SELECT` (T + 1) and `INSERT` (T) on one connection, the insert was acknowledged and lost, in 20 of 20 trials.

## Cause

A connection remembered the writes of its latest timestamp only.

## Fix

[One check of the final version](../connection-order.md): each timestamp has a group of writes, which exists while any of its requests is unanswered or may still take effect.

## Cost

One insertion into an ordered map for each request with a timestamp.
