# K1604: Pipelined requests deadlock for 7 s on an idle node

- **State:** fixed
- **Found by:** the `cql` simulation, in two of its fixed seeds (3109 and 2031, on two builds)
- **Test:** `PipeliningTest.WritesThatWaitForAnEarlierRequestHoldNoWriteWindow`

## Symptom

Without a fault or load, a `USE` or a series of reads got `Overloaded` after 7 s. The node's other connections stalled too.

## Cause

A connection's requests enter the queues of different tenants, so a later one can start first. It then waited for the earlier one while it held the write window,
which the earlier one, or a request before it in that queue, needed to start. An unparsed read counts as a write. Since the fix of F60, one large batch
raised the estimate of each small request to about 200 KB, so that between one and seven of them filled the window.

## Fix

A request leaves the write window when it begins to wait for an earlier one. Seed 2031 passes with that change alone. Separately, the estimate now scales with the body.

That keeps the other connections from stalling, but was not enough: the same cycle forms at the limit on the memory of running requests.
[K1548](K1548-waiting-request-blocks-its-predecessor.md) closes it for every limit.

## Cost

A write that has waited does not count in the window afterwards.
