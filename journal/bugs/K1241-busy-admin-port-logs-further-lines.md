# K1241: The error for a busy admin port can follow other log lines

- **State:** fixed
- **Found by:** repeated runs of the tests
- **Test:** `tests/integration/test_node_process.py::test_startup_errors_take_one_line`

## Symptom

That test failed in 9 of 24 runs on a loaded machine.

## Cause

The event loops started before the admin port was bound.

## Fix

The port is checked before they start, like the CQL port.

## Cost

None.
