# K65: Bytes of a blob can run as a statement

- **State:** fixed
- **Found by:** a model tester of the node
- **Test:** `tests/regression/cql/test_framing.py::test_blob_is_not_parsed_as_a_frame_after_a_role_change`

## Symptom

After a role change under overload, a connection lost its frame boundaries, and a `DELETE` inside an uploaded blob ran (P1.5,
P13.3).

## Cause

A frame that had been buffered completely was then shed. Shedding discards the body's length from the input, which by then
held the next frame.

## Fix

`continue_frame` subtracts the buffered part from what any refusal discards. The other refusals discard only the missing
bytes. Reloading the role only filled the queue between two reads.

## Evidence

The test failed before the fix, and passes with it.
