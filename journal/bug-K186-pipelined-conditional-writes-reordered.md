# K186: A conditional write overtakes an earlier one of its connection

- **State:** partly fixed
- **Found by:** a model tester of write order
- **Test:** `tests/regression/test_pipelined_statements.py::test_conditional_delete_follows_pipelined_conditional_insert`
- **Known issue:** A conditional write can answer "not applied" although an earlier, unanswered plain write of its connection satisfies the condition. Await the plain write first.

## Symptom

One connection sends `INSERT IF NOT EXISTS` and then `DELETE IF EXISTS`. The insert is applied, the delete is not, and the
row remains (P9.4). With a plain `DELETE` instead, the order holds, but the insert gets `WriteTimeout` on an idle cluster,
unlike in release 0.4.

## Cause

`Round::evaluate_operations` (`serial/round.cc`) first refutes every operation against the stored rows, also those that
started after another write of the round.

## Fix

An operation lists the undecided writes of its event loop and partition that started before it. The proposer decides it only once each
of them has a verdict, and returns it to the coordinator if one has not arrived. A refusal now records a verdict too.

## Evidence

It occurred in 8 of 8 trials with both frames in one packet, also on release 0.4. Behind a running round it occurred in 8 of
8 with 100 ms between them, against 0 of 8 on 0.4. With 20 ms between them on an idle partition, it occurred in 0 of 8.
