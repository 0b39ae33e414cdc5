# K28: Connections that do not read, and restore bodies, exceed the memory limit

- **State:** partly fixed
- **Found by:** a model tester of limits
- **Test:** `tests/regression/memory/test_unread_responses.py`, `tests/regression/memory/test_maintenance_memory.py::test_concurrent_restore_bodies`; for the remainder, `tests/regression/memory/test_dropped_store_entries.py`
- **Known issue:** A node keeps about 200 bytes for each table that was ever dropped or truncated, outside every budget. Hundreds of thousands of such statements can take a small node past its memory limit.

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

`LifecycleJournal` and `FenceSet` still keep an entry for each dropped store. The first takes 132 bytes
([lifecycle-journal.md](../lifecycle-journal.md)), and the second an estimated 60. Half a million drops would add 100 MB. The exceeded
limit was not reproduced: 64 clients completed 7,700 truncations in 7 minutes on a busy machine, and the nodes peaked at 106 MiB of 116. The
test of the remainder therefore counts the journal's entries: all 20 of 20 truncated stores still have one after a restart. It does not
cover `FenceSet`.

## Cost

A tenant whose slow connections hold 10% of a node's memory in results now gets `Overloaded`, as documented. Restores and
imports have at most about 16 MiB in flight per node; the effect on their speed was not measured.

## Evidence

Without the fix the first two tests reached 422 and 434 MiB, where spilling held them, and with it 145 and 48. The third
reached 396 MiB at a limit of 256 on release 0.4, and 105 with the fix. The tester's script held in 3 of 3 runs.

3,500 connections with small unread results took a node to 176 MiB at a limit of 160, and to 94 MiB once those were counted.
