# A node with 25 times its memory in data

`bench.large_node` on three virtual machines per run, without network delay, at 1,400 requests/s. One run each; the machines'
speeds differ. No request failed. [Capacity](../docs/capacity.md) has the table of the 30-minute runs (`a46afa7`; the large one had
20.5 GB).

The benchmark evicts the table files whenever process and page cache together exceed a 25th of the data, which is harsher than the
kernel's LRU. At 2 GB that is 76 MiB, below the smallest limit of 128. Cassandra had a heap of 2 GiB at both sizes, and so 3.4 to
3.9 GB resident, plus a quarter of the budget as page cache.

## Disk reads

Filters and indexes take about 6 MB per GB, and the block cache had about 4. Memtables are now charged to the cache, so under a light
load it has twice the room, and metadata may keep 90% of it. Blocks read per uniform point read, and in brackets reads of the device:

| Data, memory limit | Before | After |
| --- | --- | --- |
| 3.3 GB, 128 MiB; 100 s, loaded machine | 1.59 (1.69) | 1.22 (1.24) |
| 20 GB, 763 MiB; 200 s (`b9597fd`, `3badc4d`) | 2.62 (1.18) | 1.28 (1.05) |

The 30-minute runs precede this change. Dropping the last level's filters was not tried: every write is a merge operand, so each read
of a new row would then read that level too.

## A disk that stayed full

In the first run, one node with 19 GB of rows filled its 24 GB during the load. Compactions waited for space while they held
their output. They now fail and start again; only a unit test covers that. The saturating load wrote 7.5 to 9.3 times its data, and
compactions continued for up to two minutes after it.
