# K323: `node replace` is refused because an earlier removal lacks space

- **State:** fixed
- **Found by:** a model tester of the fixes for drivers and operator commands
- **Test:** `tests/regression/membership/test_replacement_beside_removal.py`

## Symptom

Node 4 is leaving, node 7 runs short of space, and node 1 dies. `node replace 1 --with 10` fails with "node 7 would receive", although
it would reduce what node 7 receives (MEMBER.2).

## Cause

Since K310, `check_removal_space` in `src/cli/removal_space.cc` fails for any target of the region's leaving nodes, even if the request
adds nothing to it.

## Fix

The check skips a target unless the request increases its number of planned moves from leaving nodes. The earlier removal still needs
space on that target.

## Evidence

The command was refused in 2 of 2 runs. It was accepted in 3 of 3 before the fix of K310, and in 1 of 1 without the earlier removal.
With the fix, the test passes. It does not check that the accepted replacement finishes.
