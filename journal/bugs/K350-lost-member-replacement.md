# K350: An absent node whose addition was lost is replaced with the last copy of writes

- **State:** fixed
- **Found by:** a model tester of the recovery fixes
- **Test:** `tests/regression/recovery/test_return_of_lost_member.py::test_leaving_lost_member_is_exported_and_joins_again`

## Symptom

Node 4 is added. While node 2 is down, nodes 3 and 4 acknowledge 134 rows. Node 3 loses its disk, and `recover` continues from an
image of node 1 from before the addition. Node 2 returns and is merged, which makes the absent node 4 a member again. After
`replacement_delay_seconds`, node 4 is removed. It then refuses to start, and its rows are lost (RECOVER.3, P12.1).
`docs/recovery.md` says that an absent node that may hold further writes is not replaced automatically.

## Cause

`list_retained_nodes` (`src/cluster/rebalancer.cc`) retains the nodes that a recovery has fenced. The recovery did not know node
4, and `merge_member` (`src/cluster/record_merge.cc`) restores it as an ordinary active member.

## Fix

A lost member is restored as a spare, which no release's rebalancer removes. `recover` merges a spare's copies as those of any node.
It still becomes active if its lost moves are restored, because the nodes that they replaced are down. If it then fails before the merge, and
those nodes return or are removed, a reading of the code shows nothing that prevents its replacement. That was not reproduced.

## Cost

The operator repeats `node add` after the merge.

## Evidence

It showed in 3 of 3 runs with a delay of 10 s. All 134 rows were merged if node 4 returned within the delay (1 of 1), or if node 2
had not been merged yet (1 of 1).
The test passes with the fix.

## Since release 0.6

[Membership is never merged](../forked-catalogs.md). A node whose addition is lost exits and keeps its directory, which can be exported.
