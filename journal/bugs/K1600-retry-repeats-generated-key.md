# K1600: A retried write with now() or uuid() in its key stores several rows

- **State:** fixed in the manual; no server can merge these attempts
- **Found by:** a tester (a model) of the drivers
- **Test:** `tests/regression/cql/test_generated_values.py::test_calls_with_equal_bytes_and_timestamps_get_distinct_values`

## Symptom

Marked as idempotent, 48 of 80 such inserts stored two or three rows beside pauses of 0.6 s, in all five drivers. So did 15 of 15 logged batches without a fault,
because they outlast the speculation delay of 200 ms. Without the mark, or with a constant key, none did.

## Cause

Each attempt evaluates the function. The manual's list of statements that are not idempotent lacked these functions, and list prepends.

## Why the server cannot derive the values

The tester proposed to derive them from the request's timestamp and contents.

| Time | Execution 1 | Execution 2 |
| --- | --- | --- |
| 0 | X stamps `INSERT ... (0, now())` with 0, and sends it to node 0 | The same. Y stamps the same statement with 0 too |
| 200 ms | X's speculative attempt reaches node 3 | Y's delayed request reaches node 3 |

The nodes receive the same bytes at the same times, on connections that do not identify their client, so they act alike. Execution 1 needs one row, and execution 2 two.
The second is ordinary: the Node.js generator counts from the start of each millisecond, so two clients that append to one partition within a millisecond send equal frames.
Equal values would silently lose an acknowledged row. Distinct values only repeat a row, and only at the application's request.

| Option | Why not |
| --- | --- |
| Add the connection or the source address | The attempts of one call use different connections, and different clients can share an address. |
| Add the driver's `CLIENT_ID` | It is optional, and the drivers that send none would keep the fault. Timestamps of one client can repeat too. |
| Add `tidemark-request-id` | Sound, but the application must then generate a UUID for each call, which it can bind instead. |
| Refuse a late write with such a function | A retry within 30 ms is not late, and a stalled client's only attempt would be refused without a conflict. |

## Fix

The manual lists these statements as not idempotent, and says to bind a value. The test sends three equal frames, and requires distinct values. It passed before too: it guards against the proposed change.
