# K353: `recover --json` still lists running nodes as absent

- **State:** fixed
- **Found by:** a model tester of the recovery fixes
- **Test:** `tests/regression/recovery/test_recover_report_after_removal.py::test_json_report_lists_no_running_node_as_absent`

## Symptom

Node 3 of six is down, and node 2 has lost `rows/`. `recover --remove-absent-nodes --json` reports `absent_node_ids: [2, 6]` for
the blocked shards, although both nodes run (OPS.2). This is a remainder of K305.

## Cause

`make_details` (`src/cli/recover/shard_report.cc`) prints the plan's `absent_node_ids`. Only the text table uses
`waiting_node_ids`.

## Fix

The report lists the running nodes without a usable copy in `waiting_node_ids`, and omits them from `absent_node_ids`.

## Evidence

It showed in 2 of 2 runs. The text report of the same accident lists no running node as absent.
