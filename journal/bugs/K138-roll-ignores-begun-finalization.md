# K138: After an interrupted finalization of format 3, release 0.5 permits a roll to 0.3 that leaves a node down

- **State:** fixed
- **Found by:** a model tester of the operator's tools
- **Test:** `tests/regression/upgrade/test_rollback_target_check.py::test_roll_refuses_previous_release_after_interrupted_finalization`

## Symptom

On 0.4 in format 2, `upgrade finalize` fails because one node's disk quota is exhausted, and `upgrade status` correctly
says "finalization has begun". After the upgrade to 0.5 it says `Rollback: possible`. `upgrade roll --release 0.3` then
stops node 1, on whose directory 0.3 refuses to start. This breaks P4.5 and the precondition of the rollback runbook.

## Cause

`is_rollback_possible` (`src/server/admin/node_report.cc:87`) only says that the manifest lacks a feature of
`kNewestFormat`. `check_release_can_run` (`src/cli/roll_command.cc:40`) needs the highest format that the manifest
requires. From reading the code, `get_rollback_blocker` (`src/server/admin/cluster_status.cc:148`) also assumes one
target: it skips damaged nodes of 0.4 beside 0.5, and refuses a roll to 0.4 for damage that 0.4 can repair.

## Fix

A node reports the newest format that its manifest requires. The roll refuses a release that cannot read it, and
`upgrade status` names the release that remains. Damage on a node of 0.4 blocks a rollback too. The blockers do not
depend on the target, so a rollback to 0.4 also waits for repairs.

## Evidence

The test failed in 2 of 2 runs, as did a draft. Without the failed finalization, it passed in 2 of 2.
It passes with the fix.
