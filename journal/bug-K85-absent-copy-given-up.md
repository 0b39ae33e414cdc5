# K85: An absent copy is given up without confirmation

- **State:** open, not reached
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/test_returning_copy.py`
- **Known issue:** A node that `recover` left out loses its further writes if it is replaced automatically, or returns on release 0.3. Turn automatic replacement off, and start it on the new release.

## Symptom

The node exited as removed, or discarded its disk, with the only copy of acknowledged rows (RECOVER.3).

## Cause

The rebalancer knew nothing of recoveries. Release 0.3 takes a vacant holder for a replaced disk.
