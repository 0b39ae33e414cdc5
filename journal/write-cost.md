# The cost of a write below CQL

**The targets are missed.** A saturated update should cost half of release 0.5's CPU time, and costs up to a quarter more. These changes
recover 10 to 20%, which is less than 0.6 had added.

## Method

The machine had 32 virtual cores at a load of 50 to 190, where consecutive runs of one binary differed by up to 40%. So two clusters ran **at the same time**
on the same three cores, with their load generators on a fourth. Pairs then usually agree within 5%. Each cluster was new, and every answer was checked:

```sh
make bench-compare ARGUMENTS="--systems tidemark --binary PATH --workloads update --repeats 1 --cores-per-node 1 --memory-mib 2048 --records 100000 --concurrency 4096 --warmup 4 --duration 6"
```

Such runs include little compaction. Up to 36 requests of a run failed, on either release; their errors were not recorded.

## Profile and roofline

Microseconds per Zipf update on all three replicas, outside flushes. The profiles are scaled to their runs' CPU time, and the roofline is an estimate.

| Part | Before | After | Roofline |
| --- | --- | --- | --- |
| CQL and write coordination, which these changes do not touch | 9.0 | 8.4 | 0.9 |
| Replication: coordinator, origin, followers and streams | 9.1 | 7.4 | Counted in the logs |
| Store and write buffer | 4.3 | 3.4 | 3.0 |
| Log: encoding and the writer thread | 2.7 | 2.0 | 1.6 |
| Sockets, frames and the event loop | 4.6 | 4.4 | 0.6 |

The first row shows the noise. No function has over 3.5%. In most replication functions, over half of the samples fall on one load or store: the first
access to a replica's member, a queue's end or a request. A write visits replica state ten times, and between two visits to one replica the loop handles
enough requests to evict it from the 512 KiB of L2.

## Changes

| Change | Updates per CPU second, each pair | In the profile | Kept |
| --- | --- | --- | --- |
| A message's fields are gathered on the stack and appended once | +3%, +3% with the next row | Log encoding 0.62 to 0.48 µs | Yes |
| An arriving entry's header is parsed once; recent writes are evicted 32 at a time; XXH3 instead of `std::hash`; a confirmed entry is moved, not copied | | Recent writes 1.8 to 1.35 µs | Yes |
| Each message and log completion first prefetches the replica's members that it uses, and the write pipeline keeps a row count per shard | +4%, +21% | Everything below CQL: 1.84 to 1.65 times CQL | Yes |
| A buffered row appends up to four small writes, and merges them with the fifth | +4%, -1% | Merging 2.3 to 1.6 µs | Yes |
| The allocator keeps free pages while the node is busy | +3%, +5%, +7%; appends +1%, +8% | Huge pages cover 95% of the heap instead of 33% | Yes |
| A coordinator's requests are nodes instead of hash table slots | 0%, +3% | Coordinator 1.15 to 0.83 µs, in a run where all parts were 12% faster | Yes |
| Prefetching the ends of the queues of recent writes | Not run | The prefetch stalled as long as the store had, probably on a TLB miss | No |

What they cost elsewhere: a read that misses the row cache merges up to four more records of a recently written row, and a row with several writes takes up to
512 more bytes of its write buffer. A busy node's resident memory stays at its peak, up to 82% of the limit. Neither was measured under load; after writes of 1 MB, an idle node fell from 420 to 240 MiB within 15 s.

**Wrong guesses.**

- The first prefetches gained nothing. g++ 12 treats a function that only prefetches as having no effect, and removes its calls. `prefetch_bytes` now has an empty `asm volatile`.
- `thp:always` was assumed to keep the heap on huge pages. jemalloc returns free pages after 10 s, and each such page splits its huge page.
- `absl::Hash<std::string_view>` is not Abseil's string hash in Debian's build. It calls `std::hash`, which took 3.6% of a 1 MB write.

## Result

Release 0.6 divided by 0.5, in requests per server CPU second, for each pair:

| Workload | Ratio | Target |
| --- | --- | --- |
| Update, Zipf | 0.99, 0.92, 0.80 | 2 |
| Append | 0.82, 1.07 | 1.5 |
| Batch | 1.16, 1.08 | 1.5 |
| Write of 1 MB | 1.01, 0.82 | 1.5 |

At 400 requests/s on each of nine nodes, both releases took 410 to 420 µs per request and 6,600 to 7,200 disk bytes per write, where the target was half. The two
clusters overloaded their four cores, so these runs say nothing about latency.

## What remains

[The object cache](object-cache.md) and [a profile-guided build](profile-guided-build.md) followed, and the first entry bounds the other untried options.

| Workload | Largest costs | Untried |
| --- | --- | --- |
| Update | CQL and coordination take 8.4 µs, against 5.8 in 0.5: a request's frames are cold after its commit wait. | One allocation per request; one stream per pair of loops; profile-guided optimization |
| Append, batch | RocksDB's threads take 52 to 54%, of which LZ4 has 7 to 9% and the handling of single merge operands about 9%. | Ingesting write buffers; values instead of operands for new rows |
| 1 MB | Copies take 30%, about eleven per replica, and zeroing new pages 11%. | A shared buffer from the socket to the log and the write buffer |
| Low load | The kernel takes 58%, with 22% in context switches. The nearer peer's prompt sync writes at least 4,096 bytes, so half of the disk bytes is out of reach without more latency. | See [wake-ups](wake-ups.md) |
