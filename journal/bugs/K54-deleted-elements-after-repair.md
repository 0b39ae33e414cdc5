# K54: Elements of a deleted row return after the repair of a block

- **State:** fixed
- **Found by:** a model tester of storage
- **Test:** `tests/regression/damage/test_repair_of_purged_rows.py`, `tests/unit/storage/fragment_recovery_test.cc`

## Symptom

A split row was deleted and purged, and one bit flipped in the block with the deletions of its fragments. `verify`
passed after the repair, but the old elements returned when the row grew again (BRIEF.5, P12.4).

## Cause

The lost deletions uncovered the fragments in an older file. The repair kept them, because their owner named a record
outside the damaged range, and the row's next split adopted them.

## Fix

A repair removes the fragments in its range that belong to no split record. The first split of a record removes any
fragments under its prefix before it sets the split bit, which also covers disks that 0.4 has repaired.

Widening every such range to the whole token was rejected: one bad block would make a large partition unreadable on that
replica, and it would not help those disks. Elements that 0.4 has already adopted must be deleted again.

## Cost

One more seek at the first split of a record. No format or protocol changes, so it holds before finalization.

## Evidence

The cluster test failed without the fix and passes with it, both when this release and when 0.4 made the repair. So do
the unit tests.

The reproduction held in all 5 runs whose set-up succeeded. Five others timed out before the damage, waiting for the purge.
By the code, an idle shard's horizon stops 2 to 12 seconds after its last write, while the purge index rounds times up to
10 seconds, so the last tombstones can stay until the next write. The cluster test keeps writing for that reason.
