# K212: A merge gives one tenant's tables to another tenant whose keyspace has the same name

- **State:** fixed
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/recovery/test_forked_catalogs.py::test_frozen_copy_changes_no_role`

## Symptom

A recovery lost the new keyspace `shop` of one tenant. It was created again for a second tenant. After the merge, the
second tenant reads the first one's table, and the first one is unauthorized (P8.1). The command prints no note.

## Cause

`merge_keyspace` (`src/catalog/history_merge.cc:96`) reports different keyspace ids as a conflict only if the
descriptors have a common update. A name that is new on both sides has none, so the returning tables are adopted
whatever the grants are.

## Fix

Before tables join a keyspace with another id, the command compares each role's permissions on both. If a role would gain
one, it stops, keeps all copies and names the role. The merge succeeds once that grant is revoked. The test expects this
refusal, and then the rows and the isolation.

Renaming the returning keyspace was rejected: another name belongs to another shard, which the plan may not include.

## Cost

A tenant whose role was also lost and created again counts as another role, and has no access during the merge.

## Evidence

Before the fix, the promise was broken in 3 of 3 runs.
It held in the control: the serving side does not create `shop`.
With the fix, the tests passed in 5 of 5 runs.

## Since release 0.6

[Forked catalogs are no longer merged](../forked-catalogs.md), so this code is gone. The copy stays frozen until it is exported.
