# K762: A list edit is acknowledged while the home replica still serves the removed element

- **State:** fixed
- **Found by:** a model tester who cut the home replica off from one region
- **Test:** `tests/regression/lists/test_list_edit_beside_read_lease.py`; `RegionalReadTest.SeesPublishedFloorOfNeighbor`

## Symptom

Europe overwrites `[a, b]` with `[b]`, and east's home replica misses that. East's `SET l = l - ['a']` is acknowledged, and a `LOCAL_QUORUM` read in east
then returns `[a, b]` (P10.1). That happened for 39 of 59 keys, and for none without the fault or the overwrite.

## Cause

A remote replica answered the edit's read, so the edit had nothing to delete. A write waited for the home replica's lease only on behalf of its own entry.

## Fix

One rule covers this and [K760](K760-superseded-write-skips-lease.md): a write that relies on a read is acknowledged only after a read at
`ReadLevel::kPublishing`. That asks the home replica to cover the node's read floor. If it has not within 50 ms, the two peers apply the floor and report the remaining time of
their grants, and the write waits for that. A list edit does this beside its write; a conditional one, after its decision.

To outlast the lease was not enough by itself. A renewal also counted as complete while the holder had only logged the entries of other regions' coordinators,
for any length of time. This was found by reading, and has a unit test. A grant now names the published vector, which the holder must have applied. For a
peer that does not report, the exception ends 2 s after the start of the last renewal that did not need it, and the write waits that long. Beside a peer of
release 0.5, whose holders have neither limit, it waits 1 s.

The first attempt had only the time limit, of 1 s. It failed `SlowDiskDelaysNoLocalRead`, in which syncs take 400 ms.

| Other acknowledgement | Result of reading the code |
| --- | --- |
| Conditional write without a list edit; repeated attempt that joins an entry | Its own entry is all that it promises, and that waits for the lease. |
| `rule_out_overwrites` | It only refuses. The write that follows is logged. |
| Conditional list edit | Has the same gap, and is fixed. Its case of the test also passes without the fix. |
| Write that a `TRUNCATE` discards | Not changed. An unreachable home replica can serve the old generation until its lease ends, as it can after the `TRUNCATE` itself (P11). |

## Cost

One message in the region for each list edit. Beside a dead home replica, a round trip to the farther region, and the rest of its lease.
The first fix of K760 waited 1 s for as long as the replica was down.
