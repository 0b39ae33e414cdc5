# Scans, pages and tombstones

**Problem.** A table is spread over 256 shards, and a strong read of each costs a WAN round trip. One shard at a time, a scan
of an empty table would take 256 × 60 ms = 15 s. A read must also cross any number of tombstones without a timeout.

## Reading shards in parallel

| Option | Round trips for a small table | Cost |
| --- | --- | --- |
| One shard at a time | 256 | |
| All at once | 1 | Up to 256 results in memory, each with at least one row of up to 16 MiB; 255 are wasted on every page of a large table. |
| 8 shards, then 64 at a time (chosen) | 5, checked in virtual time by `ScansAllShardsInFewRoundTrips` | The reads of one round share 4 MiB. The paging state says how many shards the last page spanned, so later pages of a large table read one or two. |

Only the chosen option was built. Results are consumed in token order, so a page can end inside a result. The store's resume
position was opaque and existed only at the end of a result. Reading the result again with a smaller limit would shift under
concurrent writes, and "last token + 1" would skip partitions whose tokens collide. So the position moved into `model`, and
the engine builds one from its last row. The same mechanism serves filters, groups and system tables.

## Tombstones

A replica stops after 10,000 dead rows and returns a position. The engine could pass each such empty page to the client, but
the Python driver's `one()` looks only at the first page and would report no row. So the engine keeps reading for 0.7 s,
yielding to other requests in between, and only then returns a short page. The Java driver times out at 2 s.

Measured on three local nodes with one killed, so that nothing is purged, at a load average of about 100 on 32 cores. One
partition had 1,000,000 rows, of which all but 10 were then deleted individually.

| Query | Time per page |
| --- | --- |
| `count(*)` before the deletes | 0.43 s |
| `count(*)` after them | 0.59 s |
| The partition, ascending | 0.52 s |
| The partition, descending | 0.71 s, then 0.06 s |
| Full scan | 0.42 s |

An aggregate cannot be split this way without an empty first page, so it runs in one request for up to 60 s.

## Cost per request

`query_engine_bench` was run alternately before and after three changes to the read and write paths: one `memcpy` per bound
value instead of `InlinedVector::insert`, which copied byte by byte; cells decoded in place; and one resize of the result per
row. The load average was about 80, and the changes were not timed separately.

| Statement | Before, ns | After, ns |
| --- | --- | --- |
| Insert of 12 columns | 857, 1,235, 1,014 | 1,520, 863, 881 |
| Read of 100 rows | 41,400, 35,207, 36,928 | 52,119, 27,910, 28,620 |
| Read of 1 row | 1,685, 1,098, 1,142 | 1,748, 1,368, 1,070 |

Only the gain on many rows, about 20% in two of the three pairs, stands out from the noise. A separate fast path for point
reads was planned and dropped: the general path already takes about 1 µs.

## The first page is never empty

The Python driver's `one()` and gocql's `Query.Scan` look at the first page only, and report that no row exists if it is empty.
So `SELECT ... LIMIT 1` on a queue gave a wrong answer once its tombstones, or a failover, took 0.7 s. Cassandra sends no empty
page, so applications do not expect one. The first page now waits for a row, for up to 60 s. That turns the wrong answer into a
delay or a timeout. A client that sends a paging state is iterating, so later pages may still be empty.
