# K248: `recover` lists running nodes as absent

- **State:** fixed
- **Found by:** a model tester of the operator's tools
- **Test:** `tests/regression/recovery/test_recover_completion.py::test_running_nodes_with_inconsistent_directories_are_not_absent`

## Symptom

A node that waited on an inconsistent directory appeared as `absent`, with the action `fence`, although the command rebuilds it.

## Cause

The table took every node without a report of its copy for absent.

## Fix

Such a node appears with `no usable copy` and `rebuild`.

## Evidence

The test failed without the fix, and passes with it.
