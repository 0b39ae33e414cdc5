# K298: A returning node's lost removal gives up its copy without confirmation

- **State:** fixed
- **Found by:** a model tester of the operator's tools
- **Test:** `tests/regression/recovery/test_return_with_lost_removal.py`

## Symptom

Node 1 is down, so `node replace 2 --with 5` waits. Node 2 then fails, and node 3 loses its disk. `recover` continues from
node 1, without the warning of K85. When node 2 is started, as the manual advises, it is removed within seconds, with the only copy of 300
acknowledged rows. `recover` says "Nothing needs recovery" (RECOVER.3, P12.1).

## Cause

The returning cluster record has the higher revision, and makes node 2 `LEAVING` again. The move's target rebuilds from the two
recovered peers. `remove_departed_members` (`src/cluster/rebalance_step.cc`) does not check for conflicting copies, and
`describe_leaving_nodes` (`src/cli/recover/blocked_shards.cc`) saw only the surviving record.

## Fix

Since [K253](K253-returning-lost-moves.md), the recovered record supersedes the returning one, so a lost removal does not resume.

## Evidence

The test failed in 2 of 2 runs. Without the `node replace`, all rows were merged.
