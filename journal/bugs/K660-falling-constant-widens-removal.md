# K660: A falling constant doubles the tolerance of TRUNCATE

- **State:** partly fixed
- **Found by:** the CQL simulation, seed 7705203 of `742ef93`
- **Test:** `tests/unit/cql/statement_order_test.cc`; the expected failure is `OpenOrderBugTest.TruncationKeepsWriteThatStartsAfterIt`

## Symptom

A `TRUNCATE` removes acknowledged writes that started 246 ms after it. The limit is 200 ms.

## Cause

The removal time was the statement's version plus 200 ms. When an epoch lowers the constant of the timestamps, versions advance at half
the rate of time, so that covered up to 400 ms. In the seed, the version lead was falling from 100 to 30 ms. The order of schema
statements had the same sum.

## Fix

`clock::advance_version` subtracts the part of the period that lies in a ramp.

## A similar history that is right

In seed 7701923, a `TRUNCATE` removed a write without a timestamp that started 344 ms later. After a power loss the cluster time was 187 ms
behind the clients, so the statement was held for that long, and the write was dated by the cluster time. The difference of two clocks
adds to δ, and the model counted it only between clients. It now measures the lag at each call, and counts it only beyond a node's upper bound.

| Option for the product | Why not |
| --- | --- |
| A removal time below the held statement's version | An earlier write of the same client, if delayed, would survive the `TRUNCATE`. |
| Count the 200 ms from the arrival | With a lag of 200 ms, the next write of any client would cancel every removal. |
| Date requests without a timestamp by the node's wall clock | One wrong server clock would hold or misorder its writes. |
