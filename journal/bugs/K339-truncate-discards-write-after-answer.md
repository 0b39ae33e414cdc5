# K339: A TRUNCATE discards a write that starts after its answer

- **State:** fixed
- **Found by:** a model tester of the core
- **Test:** `tests/regression/truncation/test_generation_start.py::test_answered_truncate_keeps_next_insert`

## Symptom

A client awaits a `TRUNCATE`, and then an `INSERT`. Both succeed, and the table is empty (BRIEF.1, BRIEF.10). It happens whenever
the `TRUNCATE` takes less time than the version lead.

## Cause

`choose_removal_time` and `join_truncation` date the next generation no earlier than the statement's version, which includes the lead.
The answer does not wait for that time. `WriteExecution::precedes_generation` discards each timely write that arrives before it.

## Fix

A removal is decided only after the clock's lower bound has passed its [removal time](../removal-time.md), also if it joins another.
If the node has no clock for 2 s, the statement is cancelled. The wait adds up to the version lead plus the clock's uncertainty.

## Evidence

The machine had a load average above 100, which slows the statement and so hides the bug.

| Cluster | Statements | Lost inserts |
| --- | --- | --- |
| Two adjacent regions; the third is 220 ms away and down | One `TRUNCATE` | 23 of 46 |
| The same on release 0.4 | One, or two that overlap | 0 of 60 |
| No fault; one region is 12 ms away | Two that overlap | 12 of 70 |
| No fault and no WAN | Two that overlap | 1 of 200 |

With 200 ms between the answer and the insert, both cases of the test pass.
