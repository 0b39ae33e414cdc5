# K50: A disk replaced on 0.3 gives the cluster a second founding id

- **State:** fixed
- **Found by:** a model tester of upgrades
- **Test:** `tests/regression/upgrade/test_reupgrade.py::test_reupgrade_and_finalization_succeed_after_disk_was_replaced_on_old_release`

## Symptom

After a rollback and one replaced disk, the re-upgrade refused the other nodes' intact directories, or `finalize` ended
the rollback and then always failed (P4.4, P4.6).

## Cause

The founding id was only in revision 1 of the cluster record. On an empty disk, 0.3 computes its own revision 1 without
it, and after the upgrade that node decided a second id.

## Fix

- Before format 3, a node at revision 1 decides a later revision, which 0.3 adopts.
- A node without an id proposes that of its stamps, or of most of its peers, before it draws one.
- If a second id has been decided, and most peers confirm the stored record, the node drops the id in its stamps and
  proves its lineage by disk ids.
- `finalize` compares its founding id with the decided one before it changes a manifest.

## Cost

Before format 3, each start makes one more round of admin requests. A node that stayed on 0.4 while 0.4 decided a second
id has to run 0.3 once, which `finalize` says.

## Evidence

All four cases of the test failed without the fix and pass with it.
Both reproductions held in 3 of 3 runs. One of them re-upgrades to 0.4 by name, and also held in one run to 0.5. No test covers the check in `finalize`.
