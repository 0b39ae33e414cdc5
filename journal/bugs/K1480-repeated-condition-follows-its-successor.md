# K1480: A refuted conditional write is evaluated again after a later one of its connection

- **State:** fixed
- **Found by:** the `cql` simulation, seed 22324 with `retries`, `equal_timestamps`, `clock_errors` and `equal_calls`. It has not been reproduced on real nodes.
- **Test:** `PendingWritesTest.FencedWriteIsNotReturnedIfItsRefutationMayPrecedeASuccessor`

## Symptom

A connection pipelined `DELETE a ... IF a = null` and `UPDATE ... SET a = 11 IF EXISTS` beside another client's conditional write and a schema change. The first answered
"not applied" with `a = 11`, which the second had written (P9.4).

## Cause

A preempted ballot had refuted the first statement, and another proposer completed that ballot and decided the second. The first was sent there too, and its read
was fenced before its verdict was looked up. The coordinator took that for a write without a verdict, and executed it again with the new schema.

## Fix

A write that may have a verdict, and has a successor, is never evaluated again. That rule held for a retired id, and now also holds for a fenced or too large read.
A proposer reports every unconfirmed refutation, a large one without its rows. The seed passes with only this change.

Seed 3332719405 shows the same symptom on `58b5a868`: beside an `ALTER TABLE`, a conditional `DELETE` is refuted with the value of its connection's later `UPDATE`.
With only this fix applied to that commit, the `DELETE` gets `Overloaded` and the seed passes. It also passes on `975f0154`, but with another history.

## Cost

Such a write gets `Overloaded` without effect.
