# K851: Speculative attempts sustain an overload at 60% of the capacity

- **State:** fixed
- **Found by:** an open loop on 15 nodes, without a fault
- **Test:** `RetryGateTest.OnlyABudgetOfRetriesPassesWhileTheUsualWriteTakesAsLong`

## Symptom

A cluster that completed 20,000 writes/s in a closed loop completed 2,100 of 12,000 with speculation after 200 ms.

## Cause

Once the latency passed 200 ms, every write had three attempts. They waited until the replicas had forgotten the first one, and then needed a search. [K850](K850-delayed-read-makes-writes-late.md) added to it.

## Fix

The home replica refuses retries that are no older than its usual write, beyond a budget, and a retry waits in a queue for at most 1 s.
[overload-amplifiers.md](../overload-amplifiers.md#retries-kept-the-latency-above-the-speculation-delay) has the options.
