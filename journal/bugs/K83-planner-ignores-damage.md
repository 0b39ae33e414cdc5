# K83: The recovery planner ignores damaged table files

- **State:** fixed
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/recovery/test_recovery_with_damage.py`

## Symptom

One flipped bit in the survivor left its shard without a quorum for good, and an old copy with the intact row was deleted
(P12.1, P12.4).

## Cause

Copy reports omitted damage. A snapshot fails on a damaged range, whose repair needs a voting peer, which needs the snapshot.

## Fix

Copies report damage, and a damaged copy no longer makes an older one redundant. Where no voting peer can repair it, the
operator confirms that the remains are merged. The recovery then records that it kept nothing, so every copy that returns is
merged too. Before the command deletes the second-last copy, it reads the last one. Damage that a snapshot finds leads to
another plan.

Passing the damaged ranges on with the snapshot would keep their reads failing until a copy returns, but changes the
protocol, and was not attempted.

## Cost

One full read of the last copy. Until an intact copy is merged, a damaged row reads as absent; the command says so.

## Evidence

The tests failed before the fix, and pass with it.
The reproduction of the deletion held in 3 of 3 runs. That of the hang failed once on a read that raced with the discovery of
the damage, which is now repeated. It failed once more when 15 shards exceeded its 20 s, probably waiting to share the
stalled snapshot's flush. A stalled transfer now flushes, and it held in the 4 runs since.
