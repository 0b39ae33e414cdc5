# K280: A paused coordinator fails writes to a shared row despite the recommended settings

- **State:** impossible
- **Found by:** a model tester of the core
- **Test:** `tests/regression/write_order/test_write_order.py::test_write_that_a_newer_one_has_overtaken_is_refused`, `tests/regression/write_order/test_speculative_write_to_shared_row.py`

## Symptom

The Python driver has the recommended settings, and one node is paused. An `UPDATE` for that node gets `WriteTimeout` after 1.3 s if
another client writes the same cell within 200 ms. That breaks DRIVER.2 and P1.6. The test of
[K38](K38-resumed-node-fails-requests.md) writes only new keys.

## Cause

A speculative attempt keeps its timestamp, so after the recommended 200 ms it is always late. `coordination/late_write_gate.cc` refuses it for the
newer write, and the driver does not retry that error. This is the ambiguity of [K133](K133-stalled-write-refused.md), without a
stall of the client.

## Fix

None exists beside P6.1. Execution 1: the request is a speculative attempt of a write that started 200 ms ago. Execution 2: the client's
clock has stepped back by 200 ms, and the write starts after the other client's was acknowledged. The bytes and arrival times at the running
nodes are equal, because only the paused node has the first attempt. The write must lose in the first (P9.1) and win in the second (P6.1), so
only a refusal is right in both.

## Evidence

8 of 20 updates failed, on release 0.4 too. None failed without the pause, or if the other client wrote other keys.
During 32 pauses of 0.3 to 8 s, 4 of 3,634 writes to a shared row failed, and none of 30,613 other requests.

The refusal is documented, and the first test asserts it. The second shows that the attempt never undoes the newer write.
