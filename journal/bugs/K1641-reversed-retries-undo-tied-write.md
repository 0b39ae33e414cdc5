# K1641: Retries in reverse order undo an acknowledged write with their timestamp

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `DelayedStatementTest.ReversedRetriesDoNotUndoWriteWithTheirTimestamp`

## Symptom

`v = 'a'` and `v = 'b'` were pipelined with one timestamp, and acknowledged. Another connection retried the second and then the first, and a read returned `'a'`, in 20 of 20 trials (P9.4). Release 0.6 has it too.

## Cause

The retry of `'b'` equals the stored write, and replaces its version. The search of the next retry finds only a write of its own connection, which is exempt.

## Fix

A late write that overwrites another connection's write with its timestamp loses that exemption ([the rule](../overwritten-versions.md)).

## Cost

The connection's next late write of other values to those cells gets `WriteTimeout` without effect, as it would have without the retry.

A retry that needs no search keeps the exemption: a timely one, or one whose replicas have seen nothing but its own first attempt. That is part of [K1273](K1273-overlapping-attempt-undoes-tied-write.md).
