# Rounds of a strong read

## Problem

A page read 8 keys at first and then at most 64 sources per round. Above `LOCAL_QUORUM`, each round probes another region.

## Decision

Such a page starts with all its keys, up to its row limit, and reads up to 256 sources per round. They share the same 4 MiB, and a source that exceeds its
share is read again without a probe. A scan still starts with one shard, from which it estimates how many it needs.

| `make bench-operations`, east, median of 3 in ms, one run | Before | After | Minimum |
| --- | --- | --- | --- |
| `IN` with 100 keys | 193 | 63 | 60 |
| Scan of an empty table | 311 | 126 | 60 |
| Scan of 20,000 rows in four pages | 529 | 485 | 60 |

Not built: probing all shards first. That takes one round trip for the empty scan, but costs each page of a large table 256 probes to read one shard.

## The SERIAL read

It takes 430 ms, of which 300 are `kSettlementDelay`, and is unchanged. The read aborts every undecided write that started before it
([K58](bug-K58-serial-read-does-not-settle.md)), and cannot know of one that has yet to reach a replica.

| Option, reasoned only | Why not |
| --- | --- |
| No delay | Each read gives `WriteTimeout` to the healthy conditional writes of other regions that overlap it. |
| Abort only the writes that started 300 ms earlier | A client with a shorter timeout could no longer learn the outcome by a `SERIAL` read. |
| Wait 100 ms, and longer only while the local replica holds an undecided promise | 230 ms. It aborts the writes that wait for their connection or their schema, which it now spares. |
