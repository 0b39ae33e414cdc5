# K316: A spare with a full disk blocks the automatic replacement, although another spare has room

- **State:** fixed
- **Found by:** a model tester of the operator's tools
- **Test:** `tests/regression/membership/test_replacement_with_full_spare.py`

## Symptom

A region has two live spares, and the first has a full disk. A member dies, and is not replaced after `replacement_delay_seconds`
(MEMBER.5). `node status` prints "The cluster is balanced", and the coordinator logs no reason. The manual says that `node remove` names
the node that lacks space, but that command ignores spares, and starts the removal.

## Cause

`replace_expired_members` (`src/cluster/rebalance_step.cc`) tries only the first live spare. If `check_target_space` refuses it,
neither the other spares nor the region's members are tried, and the error is discarded.

## Fix

The coordinator tries each live spare, and then the region's members, until `check_target_space` accepts one choice.
It still logs no reason if none has the space.

## Evidence

It showed in 2 of 2 runs, which waited 45 s with a delay of 10 or 15 s. With the second spare full instead, the test passed.
It also fails before the fix of K25.

Without spares, one full node among three survivors also blocks all moves: after 150 s, 0 of 64 replicas were rebuilt, and
43 before the fix of K25. That entry names this cost.

With the fix, both cases of the test pass.
