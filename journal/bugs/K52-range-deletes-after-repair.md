# K52: Range deletes are undone after the repair of a block

- **State:** fixed
- **Found by:** a model tester of storage
- **Test:** `tests/regression/damage/test_repair_of_range_tombstones.py`, `tests/unit/storage/fragment_recovery_test.cc`, `tests/unit/cluster/repair_model_test.cc`

## Symptom

One bit flipped in the block with the owner fragment of a partition's range tombstones. After the repair, rows under
later range deletes returned at their purge, and the scrub copied them to all replicas (BRIEF.5, P12.4).

## Cause

The repair keeps the tombstone record of a partition that continues after the chunk, with its split bit, but removed the
fragments without an owner. No later split wrote an owner, and the purge removed an ownerless tombstone without its
rows.

## Fix

Nothing depends on the owner's presence any more, which also covers disks that 0.4 has repaired. A split writes a
missing owner. A purge and a repair find the record of ownerless fragments by the hash of its key.

Reading the same code showed three more ways to lose a range tombstone:

- A later repair of other rows of the partition removed all ownerless fragments.
- A chunk that ended within a static row removed the partition's tombstones, since its end did not parse as a key.
- A lost block can uncover old range fragments, which overlap the current ones. A split then overwrote a newer fragment,
  and a reversed read skipped one. Both now tolerate overlaps. Removing such fragments in the repair was rejected,
  because it would not help disks that are already repaired.

Rows that 0.4 has already undeleted cannot be told from rows that the other replicas have lost. They must be deleted
again.

## Cost

One more point read for each range tombstone that a split moves, and a scan of the partition for a missing owner. No
format or protocol changes, so it holds before finalization.

## Evidence

The cluster test failed without the fix and passes with it, both when this release and when 0.4 made the repair. So does
each unit test. Without the fixes of K52 to K54, 3 of the model test's 4 seeds failed; with them, 100 seeds passed. The
reproduction held in 3 of 3 runs.
