# K347: Through a node of release 0.4, `upgrade status` offers a rollback that is blocked

- **State:** fixed
- **Found by:** a model tester of the operator's tools
- **Test:** `tests/regression/recovery/test_rollback_after_recovery.py`

## Symptom

Five nodes run 0.5, one runs 0.4, and `recover` has fenced one of the five. Through a node of 0.5, `upgrade status` refuses the rollback.
Through the node of 0.4, the same command prints "Rollback: possible". K309 shows that such a rollback loses writes (P4.1).

## Cause

`report_upgrade` (`src/cli/upgrade_command.cc`) uses only the status of the node that `--admin` names. Release 0.4 does not report
`is_fenced`. By its code, `upgrade roll` checks again with a node of the newest release.

## Fix

While a node runs an earlier release, `upgrade status` asks a node of the newest one, as `upgrade roll` does
(`AdminClient::fetch_newest_status`). Neither sends the admin token to another machine without TLS. If the command reaches no such node, it
prints the named node's status.

## Evidence

It showed in 12 of 12 runs of the test. The test first checks the refusal through a node of 0.5.

## Release 0.6

A recovery that may lose writes ends the rollback, so no node of 0.5 can report on a fenced one.
