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
