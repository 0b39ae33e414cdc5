# K540: A table that is re-created without a clock admits a write from before a later drop

- **State:** fixed
- **Found by:** the simulation (`cql`)
- **Test:** `DelayedChangeTest.RecreationWaitsForTheClock` in `tests/unit/catalog/delayed_change_test.cc`

## Symptom

A table is dropped, and an `INSERT` into it then stalls. A `DROP TABLE IF EXISTS` succeeds 0.7 s later without finding the table, and a node
that has just started creates the table again. The `INSERT` succeeds, and its row is in the new table, against P9.

## Cause

A generation starts at the creating node's clock reading. Without one, it started at the last removal, which a drop of a missing table
does not advance.

## Fix

A statement that creates a table again waits for the node's clock, as a removal does, and is cancelled without effect if none comes.

A first fix used the latest start of any drop, which the descriptor records. The seed still failed: the drop had also run without a clock.

## Evidence

One seed in 80 with `--with truncate,drop,alter,roles,prepared,faults`, in an intermediate build with another random sequence.
