# K255: `node replace` is refused because of a full node that would receive nothing

- **State:** fixed
- **Found by:** a model tester of the recovery and membership fixes
- **Test:** `tests/regression/membership/test_replacement_beside_full_node.py`

## Symptom

A region's nodes hold 86, 85 and 85 replicas, and the last is full. Replacing the second with a spare exits with 1 (MEMBER.2).

## Cause

`check_removal_space` (`src/cli/removal_space.cc`), from the fix of [K25](K25-compaction-fills-disk.md), rounds every remaining
node's share up, also in a replacement.

## Fix

The command applies the change to a copy of the cluster record, and checks the targets that `plan_moves` selects.

## Evidence

The command was refused in 2 of 2 runs. Before that fix it completed, and the full node received no replica.
The test passes with the fix.
