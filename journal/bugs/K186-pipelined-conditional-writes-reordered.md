# K186: A conditional write overtakes an earlier one of its connection

- **State:** fixed
- **Found by:** a model tester of write order
- **Test:** `tests/regression/pipelining/test_pipelined_statements.py`

## Symptom

One connection sends `INSERT IF NOT EXISTS` and then `DELETE IF EXISTS`. The insert is applied, the delete is not, and the
row remains (P9.4). With a plain `DELETE` instead, the order holds, but the insert gets `WriteTimeout` on an idle cluster,
unlike in release 0.4.

## Cause

`Round::evaluate_operations` (`serial/round.cc`) first refutes every operation against the stored rows, also those that
started after another write of the round.

## Fix

An operation lists the undecided writes of its event loop and partition that started before it. The proposer decides it only once each
of them has a verdict, and returns it to the coordinator if one has not arrived. A refusal now records a verdict too. The sequencer
submits a connection's conditional writes in order, and after the answers to its earlier plain writes to the partition.

Later plain writes were at first not held, so a condition could see them. In the [sequencer](../request-sequencer.md), a plain write waits
for the answer to each earlier conditional write of its columns. It keeps its version, and reserves its cells
at the acceptors, so it is refused without effect if it would lose. K411 and K412 were further ways to overtake.

## Cost

Conditional and plain writes of one connection to the same columns run in turn. A proposer of 0.4 ignores the order.

## Evidence

It occurred in 8 of 8 trials with both frames in one packet, also on release 0.4. Behind a running round it occurred in 8 of
8 with 100 ms between them, against 0 of 8 on 0.4. With 20 ms between them on an idle partition, it occurred in 0 of 8.

Those runs preceded the fix. The tests of conditional pairs and chains, and of an earlier plain write, fail without it and pass with it.
