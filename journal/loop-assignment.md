# Shards are hashed to event loops

## Problem

On 12 machines with two loops each, a region that had been cut off for 10 minutes at 60,000 writes/s needed 62 s to catch
up: 145,000 entries/s per node. `top` showed one loop at 56% and the other at 12%. The founding record gives node i of a
four-node region the shards i, i+4, i+8, ..., and a shard's loop was `shard % loop_count`, so all shards of a node were on
one loop. Three nodes per region, as in the local benchmarks, hid it. The source also read 900 MB in 2 s from a 453 MB log,
because the last record of each 1 MB read cost a second 1 MB window.

## Options

| Option | Result |
| --- | --- |
| Place shards in contiguous blocks | Changes the founding record, which every release must compute identically. |
| Give each loop a contiguous block | Fails in the same way once a rebalancer moves contiguous shards. |
| Fibonacci hashing of the shard id | Chosen. Local to a node; a peer with another rule costs one thread hop. |

For 2, 4 and 8 loops and up to eight nodes per region, no loop gets more than twice its share (`LoopAssignmentTest`). The
log's read window is now an eighth longer than the request.
