# K131: A late write of the same value with a shorter TTL had no effect

- **State:** fixed
- **Found by:** the audit
- **Test:** `tests/audit/test_backdated_pairs.py::test_acknowledged_write_of_stepped_clock_has_its_usual_effect`

## Symptom

After a clock step, the write was acknowledged, and the cell kept its longer TTL (P6.1).

## Cause

A late write's TTL includes its age, so two TTLs that differed by that age counted as the same change.

## Fix

Equal values also conflict if they expire a second or more apart.

## Evidence

The test and `WriteConflictTest.EqualValuesConflictIfTheyExpireASecondApart` pass. They were not run again without the
fix.
