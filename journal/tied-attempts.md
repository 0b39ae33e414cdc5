# Further attempts of writes with equal timestamps

[One connection's writes](connection-order.md) are ordered or refused, but a driver sends its retry elsewhere. A tester lost 20 of 20 retried inserts (K1270),
and undid 10 of 10 acknowledged writes (K1122, K1271). The one rule: a retry must be late, and a late write's search ignores ranks between connections.

## The refusal

| Option | Result |
| --- | --- |
| `Invalid` | Not built. A policy that retries every error still loses the write, and an earlier attempt may have taken effect. |
| Delay it by 30 ms | Not built. The retry is late, but on the WAN the other write has not committed, so the search misses it. |
| Let the refused statement wait | Not built. It would hold its reservations and its successors, which may be what it waits for. |
| **End the request, and hold only its answer** until the connection's writes in flight are answered | Chosen. One place serves tied, mixed and conditional writes. |

## The search

| Option | Result |
| --- | --- |
| Any different value of the timestamp conflicts | Refuses the late pipelines of clients with millisecond timestamps. |
| Exempt a late `DELETE`, which wins ties | Held requests start in any order, so the `DELETE` can be the refused one, and its retry would remove the later row. |
| Exempt the writes of the same event loop | Two connections of a pool can share it. |
| **Exempt the writes of the same connection** | Chosen. `SendOrderTracker` gets a second ring for timely writes, so that they evict no entry that an overload needs. A forgotten write conflicts. |

## The rank of a follower

The rule above also refused a late `DELETE` beside any tied write (K1277), although only a write that followed the `DELETE`'s first attempt on one connection needs that.
The highest bit of the sequence number now marks a write whose connection may have sent another one with its timestamp: `kFollowerRank`. Reads do not count, and shed requests do.
A late `DELETE` beats an unmarked write, and a marked write beats an unmarked attempt of its predecessor (K1273).

| Option | Result |
| --- | --- |
| Count the tied writes of each partition, in the bits for repetitions | Not built. The partition is known only after the evaluation, and list edits use the version before that. |
| Count the connection's tied requests in more bits | Not built. Unrelated requests would raise an attempt above the write that it must lose to. |
| Let each follower claim its timestamp | Not built. It is exact, but a client with millisecond timestamps would pay two round trips for most writes. |

## What remains

Without that rank, the search closes only attempts that follow the other write's commit (K1273). Three trials for each delay, on the reference WAN, with the attempt in the same region:

| Delay of the attempt | First attempts timely, rank inherited | First attempts 50 ms late |
| --- | --- | --- |
| 5 or 35 ms | Wins | Wins |
| 50 ms | Refused | Wins |
| 80 or 120 ms | Refused | Refused |

A timely attempt has the bytes and the age of a new call. Checking it would add a round trip to every write, and [the counter has no room](uncalibrated-timestamps.md#equal-timestamps)
for an order by content. So the table still holds for an attempt that has the rank too. An attempt on the first connection itself equals a third call, and wins as the later request.
