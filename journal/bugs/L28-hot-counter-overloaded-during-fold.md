# L28: A hot counter gets `Overloaded` while it is folded

- **State:** fixed, as far as it could be reproduced
- **Found by:** the [measurements of counters](../counters.md#measurements)
- **Test:** `CounterFoldTest.ReadCostDoesNotDependOnUnfoldedTime` bounds the reads. No test runs this load.

## Symptom

With one core per node, up to 2% of 10,000 requests per second on one counter failed.

## Cause

The reads and the fold competed with the writes for the core. Each read visited about 1,000 sums, and every fragment of the buckets that had an increment in the record.

## Fix

[Running sums](../running-sums.md). The fold still removes up to 30 s of increments at once, and is not paced.

## Measurements

`loadgen -workload counter:hottest -concurrency 4096`, three nodes with one loop each on the reference WAN. The builds alternated on a machine with load averages of 70 to 250, so the runs show no more than these failures.

| Requests per second | Cores for all nodes | Failed before | Failed after |
| --- | --- | --- | --- |
| 10,000 for 110 s | 3 | 0 | 0 |
| 10,000 for 110 s | 2 | 0 | 0 |
| 18,000 for 95 s, three runs | 2 | 3.0%, 0, 1.5% | 0, 0, 0 |

The original rate no longer showed the bug. No run had a wrong sum.
