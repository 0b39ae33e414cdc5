# K1270: The retry of a write that was refused for its connection's order is acknowledged and lost

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `tests/regression/write_order/test_connection_order.py::test_retry_of_refused_write_is_not_lost`, and `test_retry_of_delete_does_not_undo_tied_insert`

## Symptom

Node.js pipelines a `DELETE` and an `INSERT` with one timestamp, and retries the refused `INSERT` on the next node. 20 of 20 acknowledged rows were absent, without a fault.
A stamped write that was refused after one without a timestamp was lost in the same way. If the `DELETE` was the refused one, its retry removed the later row.

## Cause

The refusal was immediate. So the retry was still timely, and only the first connection knew of the other write.

## Fix

Every such refusal waits for the answers to the connection's writes in flight (`ClientState::send_error_after_writes`). The retry is then late, and its search finds the other write,
also one with a lower rank ([K1122](K1122-attempts-with-equal-timestamps-alternate.md)). [The options](../tied-attempts.md).

## Cost

The refusal takes as long as a write, and each retry with the same timestamp is refused after 1 s. Other writes update two counters.
