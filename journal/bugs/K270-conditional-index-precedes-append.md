# K270: A conditional edit by index misses its connection's earlier append

- **State:** fixed
- **Found by:** a model tester of request order
- **Test:** `tests/regression/pipelining/test_pipelined_conditional_list_edit.py`

## Symptom

On `[1, 2]`, one connection sends two list edits, `l = l + [3]` and `l[2] = 7 IF EXISTS` without awaiting them. The first three
succeed, and the last gets "List index 2 out of bound, list has size 2" (P9.4).

## Cause

`ConditionalExecution::submit_operation` (`cql/query/conditional_execution.cc`) reads the list, and confirms an evaluation error
with a serial read, without `try_start_step`. Only a proposal waits for the connection's earlier writes.

## Fix

An edit that fails on its local read waits for the answers to the connection's earlier writes, and reads again. It does not wait for other
edits that are confirming a failure, because contending threads of one connection would then run in turn. In format 4, a timely edit skips
the coordinator's search for overwrites, which would refuse it because of its own predecessor; the proposer checks the order.

## Cost

Forty threads of one connection that remove a list's first element conditionally finished 678 statements in 12 s on the reference WAN,
instead of 841, and 1,367 instead of 2,203 without a WAN. None got an error. Each figure is one run on a loaded machine.

## Evidence

It showed in 5 of 5 trials, also on release 0.4, and in 0 of 5 when the earlier writes were awaited.

The tests fail without the fix and pass with it.
