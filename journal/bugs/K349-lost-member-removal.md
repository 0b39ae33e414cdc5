# K349: A node whose addition and removal were both lost gives up its copy

- **State:** fixed
- **Found by:** a model tester of the recovery fixes
- **Test:** `tests/regression/recovery/test_return_of_lost_member.py::test_leaving_lost_member_is_exported_and_joins_again`

## Symptom

Node 4 is added and takes writes. `node remove 4` then waits, because its target is down. Nodes 2 and 3 lose their disks, and
`recover` continues from an image of node 1 from before the addition. When node 4 is started, its 128 copies become conflicting,
and it is removed about 2 s later with the only copy of 134 acknowledged rows. `recover` says "Nothing needs recovery" (RECOVER.3,
P12.1). This is a remainder of K298.

## Cause

`merge_member` (`src/cluster/record_merge.cc`) restores a lost member with its lost state, including `LEAVING`. The recovered
placement gives it no replica, so `remove_departed_members` (`src/cluster/rebalance_step.cc`) removes it without a check for
conflicting copies.

## Fix

A lost member is restored as a spare, as in [K350](K350-lost-member-replacement.md). The operator repeats the removal after the merge.

## Evidence

It showed in 3 of 3 runs. Without the `node remove`, all 134 rows were merged in 1 of 1.
The test passes with the fix.

## Since release 0.6

[Membership is never merged](../forked-catalogs.md). A node whose addition is lost exits and keeps its directory, which can be exported.
