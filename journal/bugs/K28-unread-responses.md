# K28: Connections that do not read, and restore bodies, exceed the memory limit

- **State:** fixed
- **Found by:** a model tester of limits
- **Test:** `tests/regression/memory/test_unread_responses.py`, `tests/regression/memory/test_maintenance_memory.py::test_concurrent_restore_bodies`, `JournaledStoreTest.RemovesEntryOnceEveryFenceIsPurged`, `RowStoreTest.Forgets*`, the simulation's scenario `catalog`

## Symptom

200 connections that did not read their pages, or 150 that sent `OPTIONS` without a login, took a node past 768 MiB at a
limit of 512 (P13.1, LIMIT.1). So did concurrent restore requests.

## Cause

The budget exempted each connection's first 4 MiB, and the buffer that was being written to its socket. The admin server had
a limit for one body, and none for all.

## Fix

A connection's output is reserved in one budget of the node until the kernel has all of it. Large results beyond it get
`Overloaded`, except that tenants with little unread output keep a fallback share. Before its login, and while its tenant
fills the budget, a connection is read 1 KiB at a time, and not at all once 1 KiB of responses waits. The admin server leaves
large bodies in their sockets while it holds 16 MiB of them.

Output is counted in steps of 4 KiB, and at twice the budget results above 1 KiB get `Overloaded` too.

Until release 0.7, the lifecycle journal, the fence set and the revision floors also kept about 200 bytes for each dropped store. These entries now
[end with the store's fence](../dropped-stores.md), about four minutes after the drop. The expected-failure test of that remainder counted the journal's
entries seconds after the drops, when a repair still needs them. That test, `tests/regression/memory/test_dropped_store_entries.py`, now waits for the fences' removal, as do unit tests and the simulation.

## Cost

A tenant whose slow connections hold 10% of a node's memory in results now gets `Overloaded`, as documented. Restores and
imports have at most about 16 MiB in flight per node; the effect on their speed was not measured.

## Evidence

Without the fix the first two tests reached 422 and 434 MiB, where spilling held them, and with it 145 and 48. The third
reached 396 MiB at a limit of 256 on release 0.4, and 105 with the fix. The tester's script held in 3 of 3 runs.

3,500 connections with small unread results took a node to 176 MiB at a limit of 160, and to 94 MiB once those were counted.
