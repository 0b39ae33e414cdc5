# K1671: Part of a backlog without timestamps fails beside a slow replica or on one counter

- **State:** partly fixed
- **Found by:** a tester (a model) of the fix of F9
- **Test:** `LateWriteLimitTest.SlowClaimsReachTheMaximumOnAnIdleNode`; `UncertainArrivalTest.SlowThirdReplicaDoesNotDelayWrite` is an expected failure

## Symptom

On the reference WAN, three bursts of 2,000 inserts without timestamps each waited 0.15 s in the paused node of europe. The table has the failed writes of 6,000 and the longest wait,
with one figure per run, on a busy machine. No acknowledged write was missing.

| The node in west | Claims at two acceptors | Barrier, target 250 ms | Target 500 ms | Target 1 s |
| --- | --- | --- | --- | --- |
| Healthy | 0, 1.3 s | 0, 5.0 s | 0, 1.7 s | 0, 1.6 s |
| 2 disk operations per second | 0, 1.4 s | 2,211, 7.9 s | 1,151, 8.0 s | 1,302, 7.9 s |
| 5% packet loss, after that disk fault | 0, 1.3 s | 312, 7.5 s | 1,875, 7.4 s | 0, 5.2 s |
| 5% packet loss alone | Not run | 0, 5.2 s; 0, 5.5 s | 0, 1.8 s; 0, 3.0 s | 0, 1.9 s; 0, 1.8 s |

The third row varies widely: two more runs with 500 ms failed 1,078 and 528 writes. Its latency is near the target, so small differences probably decide whether the limit grows. Beside the slow disk, 39 of 2,486 writes with timestamps through that node also timed out; none did before the barrier.

Without a slow replica, 1,004 and 1,437 of 16,000 increments of one counter failed in the load of [K1670](K1670-claimed-writes-exceed-target-latency.md).
Before that fix, 6,101 and 6,481 did, and 3,428 with claims at two acceptors.

## Cause

Every claim waits for the third replica, until that has been silent for 600 ms. The writes then miss their target latency, the tenant's limit stays near 128, and the rest of the backlog expires after 7 s.
A build with a fixed limit of 2,048 confirmed that: it failed no write in two runs of the first three rows, between two runs that failed 1,768 and 1,679 beside the slow disk.

## Fix

The limit protects CPU time, but the latency of a claim is that of the slowest disk or link. So claimed writes may use the maximum of 2,176 while their node is not busy, by the measure of the [retry throttle](../retry-throttle.md).
In one run each, none of the 6,000 writes then failed, and the longest waits were 0.5, 1.5 and 1.7 s in the first three rows. None of the 16,000 increments failed, against 2,531 just before.
Nor did any of 8,000 inserts into one partition with an equal static value, of which a tester had seen about half fail without a slow replica.

| Option | Result |
| --- | --- |
| A target of 1 s | Built. It did not help beside the slow disk. |
| Skip the third replica | Wrong: the claim would [miss that replica's writes](K1460-origin-without-claim-accepts-delayed-write.md). |
| Leave the wait for the third replica out of the latency | Not built. The limit only doubles in each round of over a second, so 2,000 writes would still take about 5 s. |
| One barrier for all waiting claims of a shard | Not built. It changes the protocol, and leaves the latency. |

## Cost

A replica that lacks CPU time gets the claims of an idle coordinator's backlog at once.

## What remains

Each claim still waits for a slow replica, for up to about 1.3 s. On a busy node the limit then stays near 128, and the backlog can expire as before. Writes with timestamps make no claim.
