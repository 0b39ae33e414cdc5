# The object cache, and prefetching a request's state

## Problem

A saturated loop finishes hundreds of requests and then starts hundreds. A waiting write holds about 5 KB in a dozen objects, and a read more. jemalloc's thread cache keeps
about 20 objects of each larger size, so most constructors wrote to memory that had left the processor's cache. After its wait, a request followed a dozen pointers, each a miss.

## Method

The machine was shared, and consecutive runs differed by 25%. So a temporary build read a switch for each change from shared memory. A script turned one off at a time,
in random order every 200 ms, and divided the nodes' CPU time by the requests that they had answered in that interval. Each figure has 23 to 28 intervals,
with three nodes of two loops and 8,192 requests in flight. The noise is about 3%. Other processes evicted the caches too, so an idle machine gains less.

## Changes

| Change | CPU per update without it | Per point read | Kept |
| --- | --- | --- | --- |
| `ObjectCache`: a stack of freed objects per size and loop, where each allocation prefetches the next | +11% | +18% | Yes |
| Its prefetch alone | +9% | +14% | Yes |
| A callback prefetches all frames of its chain, the execution and the request at once | +3% | +8% | Yes |
| A posted task or timer prefetches the captures of the next | +2% | +4% | Yes |
| A tenant's queue prefetches its next request | 0% | +6% | Yes |
| The coordinator prefetches a write's callback | +3%, within the noise | | Yes |
| The callback of a single mutation fits the inline storage | +4%, within the noise | | Yes |
| The coordinator prefetches the shard's routes | +2%, within the noise | | No |
| Prefetching four small objects ahead, or 4 KB of a large one | No gain | No gain | No |
| 1,000 slots per size in jemalloc's thread cache, in one pair of concurrent runs | +4% | +2% | No: tens of MB per thread |
| RocksDB's insert hints for the sorted batches | The same share of an append's profile | | No |

The first row compares with jemalloc alone, but the cache also replaced the pool of coroutine frames. Against that pool, two pairs of concurrent runs gained 1 and 8% on updates,
and 7 and 6% on reads. These runs allowed 256 KiB per size. The cache has half of that, and so at most 3 MiB per loop, where the pool had 2.
A write's copy for a later confirmation is now inline, which was not timed.

## What stands in the way

Shares of the profiles, before the [profile-guided build](profile-guided-build.md):

| Option, not built | The most it could remove | Obstacle |
| --- | --- | --- |
| A write that holds no state while it waits | The completion of a write, about 12% of an update | A fenced write needs its plans and generated values, so the sequential coroutines would be split in two |
| One stream per pair of loops | Replication, about 25% | Seals, joins, moves, repair and read floors all rest on one stream per shard |
| Ingesting write buffers as table files | The writer thread's 7 to 20% of an append | A buffer has at most 4,096 rows, so a file needs those of all shards, and flush marks rest on RocksDB's memtables |
| Values instead of merge operands | 4% of an append | A write does not know that its row is new |
| Fewer copies of 1 MB values | 26% of such a write | They are spread over more than 25 call sites, of which the largest has 3.4% and the next 2.3% |

Together these would not double the updates per CPU second.
