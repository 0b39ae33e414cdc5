# Recommended driver settings

## The problem

The manual's settings gave wrong answers in three of five drivers (F18 to F21). Its snippets had never run: each test and benchmark had its own copy, and none
read a slow page. The code now lives in `tests/drivers`, and a test requires each code block of the manual to be a part of it.

## Python

| Option | Result |
| --- | --- |
| No speculation for reads | Right, but a paused node then costs each read a timeout, and blocks later pages without one (F71). |
| Speculation only for reads of one page | The application cannot know them: a page also ends by time, and two attempts can end at different rows. |
| One `execute` per page, with `current_rows` and `paging_state` | A second answer can replace the paging state between the two accesses. |
| Patch `ResponseFuture._set_result` | It would correct existing loops, but depends on four private fields, and another driver version could break it silently. |
| **One `execute` per page, and a request listener that queues each answer's rows with its paging state** | Chosen. It uses only the public interface. The listener runs before the first attempt is sent, and its callback on the thread that handles answers. |

## gocql

The tester proposed `DataCentreHostFilter`. But a speculative attempt that finds no further node fails the call, and the nodes of other regions had hidden that: with only two
local nodes in the plan, a page of 460 ms failed with "no hosts available". The manual's policy therefore filters and repeats the plan. Python needs the repetition too (F72).

## The server

A node cannot protect a client with the old settings in general, because it does not know whether another attempt has been answered, and a pause delays any answer. It can
make slow pages rare. Three nodes on the reference WAN held 400,000 rows, on three cores of a busy machine; each cell has three alternating runs.

| | Page deadline of 700 ms | Deadline of 100 ms | 700 ms, and estimated shard counts |
| --- | --- | --- | --- |
| Index look-up of 100,000 rows at `LOCAL_QUORUM`: first page, ms | 613, 335, 375 | 749, 415, 326 | 35, 28, 46 |
| The same, all pages, s | 4.2, 2.0, 2.0 | 3.7, 2.2, 1.9 | 0.65, 0.58, 0.81 |
| The same at `QUORUM`: first page, ms | 664, 353, 346 | 960, 360, 367 | 403, 423, 532 |
| The same, all pages, s | 5.0, 3.8, 3.4 | 4.6, 3.5, 3.6 | 2.6, 2.6, 2.7 |
| Scan of 100,000 rows at `LOCAL_QUORUM`, s | 0.65, 0.22, 0.21 | 0.36, 0.22, 0.17 | 0.26, 0.25, 0.24 |
| Filtered scan for 2,000 rows at `QUORUM`: rows of the first page | 2,000 | 800 | Not affected |

The last column alternated with further runs of the first, whose first local pages took 535, 645 and 395 ms.

**A shorter deadline was the wrong guess.** It is checked between rounds of reads, and the slow page consisted of one round that read all remaining shards: 97,000 rows for
the 1,900 that the page lacked. It also cut a small result short without any fault, which would break applications that read only the first page, as is common with Node.js.

A look-up now reads twice the shards that fill its page at the density of matches so far. With that, the scripts of F18 and F19 pass with the old settings, unless a node
pauses. The first page at `QUORUM` still reads all shards at once, because a selective look-up would otherwise take three round trips between regions instead of one.

## Preparing beside a paused node

[K1238](bugs/K1238-paused-node-blocks-prepare.md) proposed one remedy for all drivers: prepare on one node, with a short timeout. Only Java offers both. Rejected options were judged from the drivers' source, unless they have figures.

| Driver | Chosen | Rejected |
| --- | --- | --- |
| Python | A further `prepare` on a thread every 200 ms. The session retains the results ([K1472](bugs/K1472-python-batch-loses-prepared-text.md)). | A short timeout: `default_timeout` cannot be set beside execution profiles. |
| Java | A derived profile with a timeout that doubles from 200 ms, so that a slow `PREPARE` still ends | Concurrent attempts: a late answer replaces the weakly held data for preparing again, and after a garbage collection `Unprepared` would fail the call. |
| Node.js | The policy starts the plan of a `PREPARE` with the node that answered a speculated query. | A short `socketOptions.readTimeout` also limits logins, heartbeats and schema queries. A second call waits for the first call's `PREPARE`. |
| gocql | Routing gets 200 ms, and the call then uses the round robin. | Repeating the routing until it succeeds took up to 404, 403 and 1,006 ms, because it draws the node at random each time. |
| Rust | `Session::prepare` in the background, and `query_single_page` until it returns | A host filter helps only beside other regions' nodes. A keepalive of 1 s would close connections from which a busy node has stopped reading. |

The first use of 20 new texts, in ms: the maximum of each of three runs. Six nodes without a WAN and all five clients shared two cores. The clients also wrote to the partition, which delayed some reads by 30 ms.
With the old settings and the test's timeouts, the first statement beside the paused local node failed after 10 s in Python, and had no answer after 25 s in the other four.

| Driver | No fault | Paused node of the region | Paused node of another region |
| --- | --- | --- | --- |
| Python | 42, 45, 47 | 237, 239, 235 | 41, 46, 39 |
| Java | 43, 47, 63 | 274, 314, 259 | 49, 43, 43 |
| Node.js | 41, 44, 41 | 231, 224, 224 | 43, 46, 41 |
| gocql | 35, 28, 34 | 403, 417, 413 | 204, 213, 222 |
| Rust | 38, 39, 45 | 211, 210, 216 | 43, 41, 37 |

The first version of the test never sent a `PREPARE` of Java to the paused node: two nodes and two requests per statement kept the round robin in phase. It now sends an odd number.
