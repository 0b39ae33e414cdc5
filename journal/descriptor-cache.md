# Descriptor cache: no lock on a hit, and no copy per event loop

## Problem

Every statement looks up its table, within a budget of about 25 microseconds per write. A node may meet all 100,000
tables and may spend 2 KB on each, with up to 32 event loops. Notifications can be lost, yet revocations must take effect.

## Options

The rejected options were not built; their sizes are estimates.

| Option | Problem |
| --- | --- |
| A complete cache per loop | Memory times the loop count |
| A map of pointers per loop to shared descriptors | About 100 bytes per table and loop: 3 KB at 32 loops |
| One shared map behind a lock | Every request of every loop writes one cache line |
| **A fixed, direct-mapped pointer table per loop, in front of the shared map** | Chosen: 320 KiB per loop; a collision takes the lock |

A descriptor has an atomic `is_superseded` flag, so an invalidation on one loop needs no message to the others. The cache
keeps only the CQL layer's compiled schema and drops the parsed Protocol Buffers message.

## Staleness

My first plan was to serve an old entry and refresh it in the background. That leaves the first request after an idle
hour unbounded: it would write with a default TTL that was changed an hour ago. So entries also expire, after 60 s. For
a table that costs a read inside the region. For a role it costs a WAN round trip, since a cut-off replica must not
confirm a grant; to keep that out of quiet tenants' latency, a role stays revalidated for 30 minutes after its last use.

A strong load may not join a read that is in flight, which may predate the change that the caller has just seen. It
waits for the next one, which all such callers share.

## Result

With 100,000 tables of 10 columns, a restarted node's anonymous memory was 69 MiB, and 181 MiB after it had served a read
of every table; with 100 tables it was 15 and 16 MiB. So a cached table costs at most 1.2 KB, including what the reads
put into RocksDB's block cache, and 1.7 KB with everything else that the node keeps per table. This was measured with two
loops. The compiled schema grows with the column count, so much wider tables exceed 2 KB until the cache's size limit evicts.
