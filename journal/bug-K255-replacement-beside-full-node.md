# K255: `node replace` is refused because of a full node that would receive nothing

- **State:** open, not reached
- **Found by:** a model tester of the recovery and membership fixes
- **Test:** `tests/regression/test_replacement_beside_full_node.py`
- **Known issue:** `node replace` can be refused because another node of the region is full, although no replica would move there. Free space on that node.

## Symptom

A region's nodes hold 86, 85 and 85 replicas, and the last is full. Replacing the second with a spare exits with 1 (MEMBER.2).

## Cause

`check_removal_space` (`src/cli/removal_space.cc`), from the fix of [K25](bug-K25-compaction-fills-disk.md), rounds every remaining
node's share up, also in a replacement.

## Evidence

The command was refused in 2 of 2 runs. Before that fix it completed, and the full node received no replica.
