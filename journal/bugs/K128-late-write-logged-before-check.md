# K128: A late write was logged before its conflict check

- **State:** fixed
- **Found by:** a model tester of write order
- **Test:** `tests/fault/test_client_clocks.py::test_refused_write_of_stepped_clock_has_no_effect`

## Symptom

A late write that was answered with `WriteTimeout` was stored all the same, and could win in some cells and lose in
others.

## Cause

The conflict search ran beside the write.

## Fix

`LateWriteGate` holds the write until the search has admitted it ([the second
design](../write-order.md#the-second-design)).

## Cost

A second round trip for late writes.

## Evidence

The test passes. It was not run again without the fix.
