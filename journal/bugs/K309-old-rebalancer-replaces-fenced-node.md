# K309: An earlier release replaces a node that a recovery has fenced

- **State:** fixed
- **Found by:** a model tester, as a lead that a model developer reproduced
- **Test:** `tests/regression/recovery/test_rollback_after_recovery.py`

## Symptom

After `recover`, `upgrade status` offered a rollback. Release 0.4 then replaced the absent node, which exited as removed when it returned.
Of 200 acknowledged rows, 148 remained (RECOVER.3).

## Cause

The protection of K85 is in the rebalancer of this release. The live, active member with the lowest id coordinates replacements, whatever
its release.

## Fix

Replica reports list the fenced nodes. `upgrade status` and `upgrade roll` refuse a rollback while one is down, active, and has a possible
replacement in its region.

A coordinator that has not been upgraded yet, or is restarted on an earlier release by hand, still replaces the node. No fix for that was tried:
its replacement makes the same change to the cluster record as an operator's removal, so the other nodes cannot refuse only the former.

## Cost

A rollback waits until the node returns or the operator removes it.

## Evidence

The loss showed in one run before the fix, which rolled back only after `upgrade status` offered it. The remaining case is an expected failure.

## Since release 0.6

A recovery that may lose writes first makes every running node [require format 5](../forked-catalogs.md), so release 0.5 refuses their
directories and connections. Releases 0.3 and 0.4 no longer share a cluster with this one.
