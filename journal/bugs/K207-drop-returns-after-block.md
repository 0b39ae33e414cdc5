# K207: `DROP TABLE` returns when only its write block was decided

- **State:** fixed
- **Found by:** the simulation, `catalog` seed 6
- **Test:** `simulate --scenario catalog`

## Symptom

A `DROP TABLE` raced with the `DROP KEYSPACE` of its keyspace, and succeeded before the table's store had a fence. A later
write without revision guards was acknowledged (P3).

## Cause

The statement proposed its block, saw the dropped keyspace, and proposed the removal for the same revision. The block was
decided, but the statement continued as if its last proposal had been.

## Fix

If the store for which it proposed a block is still live after its update, the statement runs that step again.

## Evidence

The seed failed before the fix, and passes with only this change. No scripted test forces the race, so other changes to the
simulated code draw it again.
