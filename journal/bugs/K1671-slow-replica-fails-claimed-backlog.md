# K1671: Part of a backlog without timestamps fails beside a slow replica or on one counter

- **State:** open
- **Found by:** a tester (a model) of the fix of F9
- **Test:** `UncertainArrivalTest.SlowThirdReplicaDoesNotDelayWrite`, for the latency of one write beside a briefly paused replica

## Symptom

On the reference WAN, three bursts of 2,000 inserts without timestamps each waited 0.15 s in the paused node of europe. The table has the failed writes of 6,000 and the longest wait,
with one figure per run, on a busy machine. No acknowledged write was missing.

| The node in west | Claims at two acceptors | Barrier, target 250 ms | Target 500 ms, as now | Target 1 s |
| --- | --- | --- | --- | --- |
| Healthy | 0, 1.3 s | 0, 5.0 s | 0, 1.7 s | 0, 1.6 s |
| 2 disk operations per second | 0, 1.4 s | 2,211, 7.9 s | 1,151, 8.0 s | 1,302, 7.9 s |
| 5% packet loss, after that disk fault | 0, 1.3 s | 312, 7.5 s | 1,875, 7.4 s | 0, 5.2 s |
| 5% packet loss alone | Not run | 0, 5.2 s; 0, 5.5 s | 0, 1.8 s; 0, 3.0 s | 0, 1.9 s; 0, 1.8 s |

The higher figure of the present target in the third row is from one run, and is not explained. Beside the slow disk, 39 of 2,486 writes with timestamps through that node also timed out; none did before the barrier.

Without a slow replica, 1,004 and 1,437 of 16,000 increments of one counter fail in the load of [K1670](K1670-claimed-writes-exceed-target-latency.md).
Before that fix, 6,101 and 6,481 did, and 3,428 with claims at two acceptors.

## Cause

Every claim waits for the third replica, until that has been silent for 600 ms. The writes then miss their target latency, the tenant's limit stays near 128, and the rest of the backlog expires after 7 s.
This is from reading the code; in the simulation, syncs of 500 ms on an otherwise idle third replica did not make one write miss the target. The failures on the counter were not traced.

## Fix

A target of 1 s did not help beside the slow disk. A claim cannot skip the third replica, because it would [miss that replica's writes](K1460-origin-without-claim-accepts-delayed-write.md).
Not built: one barrier for all waiting claims of a shard. Writes with timestamps make no claim.

## Cost

None yet.
