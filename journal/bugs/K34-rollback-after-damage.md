# K34: "Rollback: possible" is untrue after damage

- **State:** fixed
- **Found by:** a model tester of upgrades
- **Test:** `tests/regression/upgrade/test_reupgrade.py::test_rollback_keeps_disk_with_damaged_journal`

## Symptom

After a flipped bit in the lifecycle journal had been repaired, `upgrade status` offered a rollback, and 0.3 discarded
the disk (P4.1). It also offered one with damaged ranges.

## Cause

The repair appended the lost entries and left the damaged record. The status considered only the manifest.

## Fix

The journal is compacted once every loop has restored its entries. Until then it blocks a rollback, as do damaged ranges
and log records (`tests/upgrade/test_rollback_with_damage.py`), and a disk whose id is being renewed.

## Evidence

The test failed without the fix and passes with it.
The reproduction held in 3 of 3 runs.
