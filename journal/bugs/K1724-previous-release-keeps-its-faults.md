# K1724: During an upgrade, nodes of release 0.6 keep their faults

- **State:** open
- **Found by:** earlier tests and reviews (models); it was a known issue without an id
- **Test:** `tests/regression/upgrade/test_faults_of_previous_release.py::test_repeated_update_by_index_at_old_node_spares_next_element`, an expected failure

## Symptom

A request that involves a node of release 0.6 can meet the faults that [the changelog](../../CHANGELOG.md#07) lists as fixed. The test shows one: a repeated update by index removes a second element (F5).

## Cause

That node runs the old code. Some fixes also need format 6, and so [the finalization](../../docs/upgrade.md#until-finalization).

## What remains

It ends with the upgrade.
