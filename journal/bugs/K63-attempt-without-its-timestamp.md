# K63: An attempt without its original timestamp undoes a later delete

- **State:** impossible
- **Found by:** a model tester of write order
- **Test:** `tests/regression/write_order/test_write_order.py::test_attempt_without_its_original_timestamp_is_a_new_write`; the expected failure is `OpenOrderBugTest.RetryWithoutItsTimestampDoesNotUndoLaterWrite`

## Symptom

A deleted row returns (P9.2).

## Cause

Nothing in the request says when its call started.

## Fix

None exists. Execution 1: a client sends an `INSERT` without a timestamp, the network holds it, the client times out and
has the row deleted through another node, and the `INSERT` arrives. Execution 2: the client has the row deleted, and
then sends that `INSERT`, which arrives at once. All nodes receive the same bytes at the same times. P9 requires that
the row is absent in the first, and P6 that it exists in the second. Refusing both would refuse every insert after a
delete. The same holds for an attempt that is stamped after the delete: it has the bytes of a new call.

That all attempts of a call have one timestamp is therefore an assumption of P9. The test asserts that such an attempt is a new write.
