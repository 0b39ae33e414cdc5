# F2: A repeated logged batch beats its connection's later write

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `ConnectionOrderTest.RepeatedBatchDoesNotOutrankLaterWrite`

## Symptom

Beside `ALTER TABLE ADD`, a logged batch beat the write that followed it on its connection with the same timestamp, in 46 of 262 pairs.

## Cause

A fenced batch is repeated with a higher counter, which outranks the sequence number. Only the first version of a request was checked.

## Fix

[One check of the final version](../connection-order.md), before each repetition too. A first cluster test did not hit the fence on the unfixed code, so the test is a deterministic one.

## Cost

The batch, or the later write, gets `WriteTimeout` without effect.
