# K18: On an isolated node with a full disk, an expired row returns

- **State:** fixed
- **Found by:** a model tester of the known issues
- **Test:** `tests/regression/time_servers/test_clock_faults.py::test_expired_row_does_not_return_after_a_full_disk`

## Symptom

A node without time servers reported a row as expired. After a cold start with wall clocks behind, it returned the row,
against P5.1.

## Cause

If the reading limit could not be stored for a second, the node raised it anyway. The first write of the clock file in a boot
needs free space.

## Fix

The limit rises only once it is durable. Every node writes the file when it starts, so later writes are in place and succeed
on a full disk.

## Cost

A node that has no clock majority and also cannot overwrite that file refuses reads.

## Evidence

The test failed before the fix.
