# K14: After a short stop of a hardware clock, acknowledged deletes lose

- **State:** fixed
- **Found by:** a model tester of the known issues
- **Test:** `tests/regression/time_servers/test_clock_faults.py::test_delete_wins_after_a_short_stop_of_the_hardware_clock`

## Symptom

A coordinator's hardware clock stopped while an insert was acknowledged elsewhere. Its next delete was acknowledged, and lost
(P6.1).

## Cause

The coordinator compared the replica's clock reading with its own bounds at the answer's arrival. Any delay of the answer hid
a stop of that length.

## Fix

The [version lead](../write-order.md) covers short stops, and ended the original case. A stop of 0.4 s with an answer delayed by
0.8 s still lost deletes. A write whose replica's reading is over a version lead after its arrival now waits until another
node has answered a later poll. That answer either confirms the bounds, or corrects them and causes `WriteTimeout`.

A first version waited until all older samples had left the bounds. Writes during a failover then took 1 s in the simulation.
A second compared the poll's answer with the bounds at its arrival, which the same delay defeats: 2 of 15 deletes lost. The answer
is now compared with the time at which the poll was sent.

## Cost

Such a slow write is acknowledged no earlier than the next poll, up to 200 ms and a round trip after its arrival.

## Evidence

Without a version lead, 15 of 40 deletes lost. With only the lead, the first case of the test passed and the second failed.
