# The audit of release 0.6's features

## Problem

[The audit](black-box-audit.md) had no statement of indexes, counters, `USING TIMESTAMP` or archives. Each had a scripted fault test of its own,
with one writer and a few faults, and none ran beside `TRUNCATE`, wrong client clocks, wiped disks or another feature. Neither black-box test
had a network between 0 and 60 ms. The new workloads and checks were written from the manual, by a tester who wrote none of that code.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| Counters | Bounds on the sum are simple, but under faults a lost increment and a doubled one hide among the unknown outcomes. | Each increment adds 1 to its own base-4 digit. A sum decodes into set elements, so every rule for sets applies, and a digit of 2 is a duplicate. A row takes 31 increments. |
| Request ids | Retries after an error are rare. | 30% of the increments are sent two or three times, through random nodes, up to 2 s apart. |
| `USING TIMESTAMP` | A checker of its own would cover only scalars. | The row workload, with the clause, on a table in backfill mode. One relation, `loses_to`, replaces "was acknowledged before". |
| Indexes | Comparing with a scan needs a quiet table. | A look-up must return each matching write that its level must reflect, unless another write may have replaced it. Each returned row is also an ordinary read. Indexes are created and dropped meanwhile. |
| Restores | A model of the state at each time | The restored rows are a strong read of zero duration at that time, with whole batches. A table that is missing reads as empty. |
| Change feed | Counting changes misses wrong deletes and a wrong order. | A consumer reads consecutive windows through random nodes, some of them too early. Its changes, applied in order, must equal the nodes' final scans. No write id may appear twice. |
| Usage | The exact counts are unknown under faults. | No count falls between two reports, and none exceeds the writes that were sent. |
| Close regions | A profile of the emulator | `local degrade --wan-only` on two regions, repeated after each `heal`. The delay is zero in between. |

`test_audit.py` runs without these workloads, because the last archive round and its restores take about a minute.
`test_checks.py` plants 18 more anomalies for them.

## Findings

| Finding | How it showed | Action |
| --- | --- | --- |
| K950: a restore held half of a logged batch, if the archive's last round had begun during a `TRUNCATE`. | A cycle between the batch and the `TRUNCATE`, in the first long trial. My first reproduction archived afterwards, and showed nothing. | See its bug file. |
| K951: `restore --at` read its time as cluster time, so with a wall offset it held later writes. | Writes of a correct client from up to 0.2 s after the time, in three trials whose nodes had restarted with a wrong wall clock | See its bug file. |
| A restore has the writes that started after its time, if their client's clock is behind. | In seven of the first 12 trials, all from the tenant with the erratic clock, and all stamped before that time | The check dates writes by their timestamps, as the archive does. |

Such a restore can show a state that no read could have seen: a backdated delete is acknowledged because a third write has ended its
conflict, and the restore has the first two without the third.

## Changed checks

| Check | Now | Reason |
| --- | --- | --- |
| A client with a correct clock never gets `Invalid` for its timestamp | A `SERIAL` read may, if it took over 7 s. | The Python client stalled twice for 7 to 8 s at a load average of 100, and two `SERIAL` reads arrived too old. |
