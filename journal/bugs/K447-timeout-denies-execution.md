# K447: A timeout says that a write with an effect was not executed

- **State:** fixed
- **Found by:** the simulation (`cql --with conditions,list_edits,lists`, seeds 500176 and 500632 on `aeefa83`)
- **Test:** `QueryEngineTest.DoesNotDenyExecutionIfRepetitionOfFencedWriteIsRefused` in `tests/unit/cql/query_engine_test.cc`

## Symptom

A write gets `WriteTimeout` with "The write may have taken effect in part: The request was not executed", and is then visible.

## Cause

A fenced attempt had been merged, and the reservation of its repetition was refused. The error quoted that refusal, which the model takes as a promise.

## Fix

The quoted refusal says "not repeated". Both seeds pass with it.
