# K167: A move's source with a damaged log becomes conflicting

- **State:** fixed
- **Found by:** the simulation
- **Test:** `DamagedMoveSourceTest.DoesNotCommitEntryThatItsSuccessorSkipped` in `tests/simulation/orphaned_entry_test.cc`

## Symptom

The outgoing copy stayed `conflicting` until `recover`, and blocked later moves to its node.

## Cause

Its log repair took the peers' positions in its successor's stream for acknowledgements, and committed pending entries that
the successor had skipped.

## Fix

A replica that has a successor does not repair its log.

## Evidence

The test failed before the fix.
