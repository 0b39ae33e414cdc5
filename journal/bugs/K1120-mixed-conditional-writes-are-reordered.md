# K1120: Pipelined conditional writes with and without a timestamp are reordered

- **State:** fixed
- **Found by:** the `cql` simulation, once it mixed timestamps
- **Test:** `simulation_cql_timestamp_seeds`

## Symptom

A conditional write with a timestamp was decided before its connection's earlier one without a timestamp, in 3 of 150 seeds.

## Cause

A proposer orders the writes of a round by their start versions, which are inverted as in [F4](F4-stamped-delete-loses-to-unstamped-insert.md).

## Fix

[One check of the final version](../connection-order.md) applies to the start version of a conditional write.

## Cost

As for F4.
