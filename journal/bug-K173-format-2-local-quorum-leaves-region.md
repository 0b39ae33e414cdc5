# K173: In formats 1 and 2, every LOCAL_QUORUM read leaves its region

- **State:** open, not reached
- **Found by:** a model tester of upgrades
- **Test:** `tests/regression/test_format_2_availability.py::test_local_quorum_stays_in_its_region`
- **Known issue:** In formats 1 and 2, every `LOCAL_QUORUM` read takes a round trip to another region, even if no node runs 0.3. Finalize the upgrade.

## Symptom

All nodes ran 0.5 in format 2, without a fault. No `LOCAL_QUORUM` read stayed in its region (P10.1), as it does on 0.4.

## Cause

The fix of K11 turns regional reads into strong ones before format 3.

## Evidence

The test fails on 0.5, and passes on 0.4 in the same format.
