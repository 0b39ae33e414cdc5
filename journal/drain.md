# Requests that fail during a drain

Measured on release 0.3.

| Driver | Failed requests at default settings | Setting with which none failed |
| --- | --- | --- |
| Python | None | |
| gocql | 33 of 21,047. It retries nothing, so it is served for up to 2 s more. | `RetryPolicy = &gocql.SimpleRetryPolicy{NumRetries: 3}` |
| Java | 2 of 20,896 | `setIdempotent(true)` |
| Node.js | 0 of 18,327; 3 of 12,429 in another run | `isIdempotent: true` |
| Rust | 0 of 15,647; 1 of 61,679 in another run | `set_is_idempotent(true)` |

The counts are for 12 restarts under 16 writers per driver (`make audit-rolling-restart`, on a busy 32-core machine). No
failed request was executed. The settings also resend after a crash, when the first attempt may have been executed, so
use them only for statements that may apply twice.

## Two nodes drain at once

Default retry policies repeat an `Unavailable` once, so a roll's batch failed a request whose retry met a second draining node.
Starting the batch's commands 250 ms apart hid that only when they all take equally long.

| Driver | After `IsBootstrapping`, by its source | Answer during a drain |
| --- | --- | --- |
| Python | `on_request_error`: the next node, without a limit | `IsBootstrapping` |
| Java, Rust | The next node, also if the statement is not idempotent | `IsBootstrapping` |
| Node.js | Fails unless the statement is idempotent | `Unavailable`, so two draining nodes can still fail a request |

## The second in which a node stops

Nine nodes on the reference WAN, at 3,600 requests/s; one node of east is stopped and started. Its shards' minimum is then 80 ms in east and 140 ms
elsewhere. Every second was within 4% of that, except one.

| Change | East's worst second, write p99 |
| --- | --- |
| None | 181 ms |
| The replica accepts writes until its read leases have expired (not kept) | 182 ms, also without speculation |
| It refuses writes as unavailable, not as overloaded | 82 and 85 ms |

A coordinator replaces an overloaded origin by only one other, which then needs a round trip of its own. Two origins acknowledge in parallel.
`LOCAL_QUORUM` reads of those shards still reach 141 ms for three seconds after the stop, and 223 ms in the second of the start.
