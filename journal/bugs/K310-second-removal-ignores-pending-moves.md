# K310: The space check of `node remove` ignores an earlier removal

- **State:** fixed
- **Found by:** a model tester, as a lead that a model developer reproduced
- **Test:** `tests/regression/membership/test_second_removal_space.py`

## Symptom

Two of a region's three nodes were removed in turn with `--no-wait`. Both commands succeeded, although the last node had room for 135 of
their 171 replicas (MEMBER.2).

## Cause

Since K255, `check_removal_space` counted only the moves from the nodes of its own request.

## Fix

It counts the planned moves from all leaving nodes of the same regions. Running moves, at most `max_moves_per_node` per target, are not counted.

## Evidence

The test failed before the fix, and passes with it.
