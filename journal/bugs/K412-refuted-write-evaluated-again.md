# K412: A refuted conditional write is evaluated again after the next one of its connection

- **State:** fixed
- **Found by:** the simulation, scenario `cql`
- **Test:** `PendingWritesTest.RetiredWriteIsSentAgainOnlyWithoutASuccessor` and `PendingWritesTest.RetiredWriteReturnsTheRefutationOfItsVerdict` in `tests/unit/serial/pending_writes_test.cc`

## Symptom

Two regions contend for a partition, without a fault. One connection sends `DELETE a ... IF EXISTS` and `INSERT ... IF NOT EXISTS` for an
absent row. Both are applied, the insert first (P9.4). It showed in 3 of 1,500 seeds.

## Cause

One ballot refuted the first write and applied the second. Its proposer was preempted, and the rival committed the decision. The first write had a
verdict but no answer, so it was evaluated again, now on the inserted row, and was applied under a new id.

## Fix

An operation with a verdict is not evaluated again. A proposer keeps the "not applied" results of a ballot whose outcome it has not learned, and
passes them to the coordinator. If the committed verdict has that ballot's version, that result is the answer. Otherwise the write gets a new id only
if no later write has named it as a predecessor, and else `Overloaded`, without effect.

Refusing alone would have been simpler, but contention without a fault would then cause errors.

## Cost

If the proposer's reply is lost, or the result has over 4 KiB, such a write is refused. A proposer or coordinator of 0.5 still has the bug.
