# K270: A conditional edit by index misses its connection's earlier append

- **State:** open, not reached
- **Found by:** a model tester of request order
- **Test:** `tests/regression/test_pipelined_conditional_list_edit.py`
- **Known issue:** A conditional list edit can get "index out of bound" for an element that an unanswered earlier write of its connection adds. Await that write.

## Symptom

On `[1, 2]`, one connection sends two list edits, `l = l + [3]` and `l[2] = 7 IF EXISTS` without awaiting them. The first three
succeed, and the last gets "List index 2 out of bound, list has size 2" (P9.4).

## Cause

`ConditionalExecution::submit_operation` (`cql/query/conditional_execution.cc`) reads the list, and confirms an evaluation error
with a serial read, without `try_start_step`. Only a proposal waits for the connection's earlier writes.

## Evidence

It showed in 5 of 5 trials, also on release 0.4, and in 0 of 5 when the earlier writes were awaited.
