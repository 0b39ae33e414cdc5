# Catch-up from backlogs

## Problem

After a region was cut off for 10 minutes at 60,000 writes/s, P2 allows 30 s. It took 62 s on 12 nodes and 44 s on 300
([separate-machines.md](separate-machines.md)). The source of a catch-up scanned its log, and three things made that slow:

- **Padding.** Each sync is padded to 4 KiB. At the heal, a node of the 12 held 5.8 GB of log for 1.2 GB of entries. A one-core
  node with 2,000 writes/s held 2.0 GB for 0.16 GB, and read it at 100 to 150 MB/s while it served writes.
- **One scan per loop and requester.** All loops share the log, so four loops read it four times.
- **One reply per round trip**, from one peer. It grew to 16 MiB, which the loop compressed and encrypted in one piece.

Padding also used up the log cap: at 10,000 syncs a second, 16 GiB last seven minutes (computed), and a snapshot follows.

## Options

Only the chosen option was built. The figures of the others are computed from those above.

| Option | Verdict |
| --- | --- |
| One scan for all loops and requesters | Reads 5.8 GB instead of 23 GB, but gains nothing on one-core nodes, where the padding alone took the time. |
| An index of each entry | One 4 KiB read per entry of 135 bytes. |
| Pack several syncs into one block | A torn rewrite could damage an acknowledged entry ([replication-log.md](replication-log.md)), and 0.2 could not read it. |
| Keep the missing entries in memory | 1.2 GB per node. |
| A snapshot when the store is smaller than the backlog | Wins on a benchmark's few GB, and never on 400 GB per node. |
| Copy the entries, by stream, to scratch files during the outage (chosen) | The source has ten idle minutes. It writes 20% more bytes, and at the heal reads only what is missing. |

The copy is a cache: the log stays the truth, so the files need no format, no recovery and no gate. They are named like
segments, which makes release 0.2 delete them after a rollback. A peer learns of a backlog from the `Status`, so an older node
is never sent the new request.

Requests name sequence ranges rather than positions. Either peer can therefore serve any part of a stream, and the source
keeps no session. The requester only estimates how many entries fill 256 KiB; a short reply leaves a gap that it requests again.

## Results

AMD EPYC virtual machines with the reference WAN, TLS and default settings. Traffic passes through a tunnel on their own cores,
with about 1.3 ms of round trip inside a region and an MTU of 60,000. Europe is cut off, and the writes go on for at least 25 s
after the heal. The time is from the heal until no node lags by a second, and includes 1 to 2 s of reconnecting. One run each.

| Cluster and load | Outage | Build | Time |
| --- | --- | --- | --- |
| 12 nodes of 4 cores, 60,000/s, uniform over 2 million rows | 130 s | First version | 6.6 s |
| The same | 600 s | First version | 17.8 s |
| The same, Zipf; an eastern machine was lost 25 s before the heal | 600 s | `851bd8e` | About 20 s, read from the receivers' traffic |
| The same, Zipf | 600 s | `76548a1` | 15.4 s |
| The same, Zipf over 400,000 rows, 0.5% loss | 180 s | `a784e61` | 6.4 s |
| 3 nodes of 1 core, 6,000/s on one row | 600 s | Release 0.2 | 39.4 s |
| The same | 600 s | First version | 21.9 s |
| The same, 2,000/s, 0.5% loss | 600 s | `76548a1` | 8.4 s |

No write failed, no answer was wrong and `verify` agreed, except in the run that lost a machine: its shards had one reachable
replica until the heal, so 0.9% of the writes failed, and `verify` could not finish. The parts of the change were not measured
separately on these machines. In the simulation, `BacklogTest` fails without the copy, without the fill from the log, and with
a window of one request.

On one overloaded machine, `make bench-catch-up ARGUMENTS='--nodes 6 --outage-seconds 40 --write-seconds 10'` took 10.4 s with
release 0.2 and 4.6 s with the first version, once each.

## The receiver is now the limit

A node of 4 cores applies 500,000 to 700,000 entries/s beside 15,000 live writes/s, with 5 to 15% idle time and about 6% steal. One
core applies 180,000/s. With uniform keys, the profile of the whole machine is:

| Share | Work |
| --- | --- |
| 36% | Applying mutations, of which 17 points merge each update into its buffered row |
| 19% | The rest of the loops: TLS, decompression, validation, logging and live traffic |
| 12% | The tunnel |
| 9% | RocksDB's memtable and flushes |
| 9% | The log's writer and the kernel's disk workers |

Under Zipf, the loop with the hottest row finishes 3 to 6 s after the others. Merging several updates into a row at once would
save little: in a microbenchmark, 420 ns per update fell to 280 ns with three at a time and 310 ns with seven, which is
a tenth of the loops' time. It was not built, because every read of such a row would merge the waiting updates again.

Live writes are not unaffected. The median of east's one-second p99 rose from 105 to 114 ms during the uniform catch-up, and from
100 to 157 ms during the Zipf one, which moved 90 MB/s per node. Release 0.2 went from 160 to about 220 ms on the one-core nodes,
where the new code stayed at 165 ms. The sources had idle cores, so the queue is probably in the tunnel, which live and bulk
traffic share; that was not confirmed.

## Packet loss

A backlog is useless if TCP carries 400 KB/s, so bulk connections now select BBR. With the network of
`bench/packet_loss/run.sh` (0.5% loss, MTU 1,500, Reno as the host's default) and a node paused for 190,000 writes, catch-up took
14.3, 16.2 and 16.0 s before and 2.9, 3.1 and 2.3 s after.

**Wrong guess.** I first tested this on the virtual machines, where CUBIC did just as well. A loss-based rate is proportional to
the segment size, and theirs is 40 times the usual one. The lossy rows above therefore say little about a real WAN.

## Faults found on the way

| Fault | Found by | Fix |
| --- | --- | --- |
| On a small disk, a backlog was discarded for space, copied again from the log, and filled the disk | `SmallDiskTest` | A discarded backlog stays discarded while the lag lasts, and the copy checks the space at each read |
| Low space discarded the backlogs together with the log, which is several times larger | Reading | The log goes first, and gets 3 s to free the space |
| Live entries reveal a gap before the first `Status` reveals the backlog, so a full scan would start | Design | The source skips a requested range that its backlog covers |
| A joining replica got no backlog, because its vector stays zero during its copy. A copy that outlasted the padded log was repeated, for ever under load | 1 of 4,000 batch seeds | The source remembers the vector of the first chunk (`SlowCopyTest`) |
| The kernel would write back 30 s of scratch files at once, ahead of the log's syncs | Reading; it did not show on these disks | A sync after each MiB |
| The log index could reach 200 MB, and the backlogs' index had no bound | Computed | 256 elements per stream, and 3% of the memory limit |

Reconnecting needed no change. A silent connection is closed after 3 s and a dial times out after 3 s, so neither TCP's
retransmission backoff nor that of the dial outlasts the heal by more than about 2.5 s.

## One planner and one window

Log scans doubled their reply size, backlogs counted prompt replies, snapshots measured their import rate, and a fourth class
postponed retries on slow links. The import rate needs no latency sample, so it also fits the other two, and is now the only window.
A request counts as lost only when its source has been silent, which replaces the fourth class. A log scan's reply starts at
256 KiB instead of 2 MiB.

The log scan stays. Release 0.3 requests it from its peers, and it serves lags that are too short for a backlog or whose index does
not fit in memory. The snapshot protocol of release 0.2 was deleted.

## A lagging node without spare CPU

`make bench-catch-up` with three one-core nodes, Zipf keys and the reference WAN; one run each, at a load average of 50 to 170.

| Live writes/s | The lagging node's CPU | Backlog | Time |
| --- | --- | --- | --- |
| 12,000 | Shared with busy processes | 720,000 | 3.4 s |
| 12,000 | `--cpu-percent 15` | 480,000 | 14.2 s |
| 20,000 | `--cpu-percent 20` | 800,000 | 23.5 s |

Both throttled runs apply 270,000 to 300,000 entries per CPU second, live ones included, so the import gets what live traffic
leaves. The profile is flat; its largest function of ours, `RecordReader::read_cell`, has 7%. One busy process and five gave the
same rate, so they do not emulate a hot node.

With 15% of a core and no live writes, 600,000 entries took 15.0 s with release 0.3 and 16.4 s now. With the second row's live writes,
release 0.3 reported 7.4 s against 16.1 s. That is faster than it is without them, so its lag metric probably ended the
measurement early; this was not confirmed.

The busiest of the 300 machines spent two thirds of its core on live traffic and its tunnel. Withholding live entries from a
lagging replica would free some of that, but keeps its peers' writes at the latency of the outage. It was not built.

## Recovery on a loaded machine

Single runs on one 32-core AMD EPYC virtual machine with one disk, which other work overloaded (load average 100 to 240).
[Performance](release-0.3-figures.md) has the rebuild rates.

| Command | Cluster | Result |
| --- | --- | --- |
| `make bench-link-resets` | 9 nodes, reference WAN | 60,040 writes/s with a reset every second: no failed write, no lost field, none of 5,728 deletes undone; p99 368 ms |
| `make bench-catch-up ARGUMENTS='--outage-seconds 30'` | 9 nodes, reference WAN | A backlog of 1.8 million writes in 3.2 s, while 60,000 writes/s go on: 188,000 writes/s per node |
| `make bench-slow-replica ARGUMENTS='--duration 4 --repeats 1'` | 3 nodes | 69,700 writes/s with one replica at 1 Mbit/s, 86,500 without; peak memory 200 and 184 MiB |

## Transfers in release 0.4

A **backlog** is a copy of the entries of one stream that a peer lacks, in [scratch files](../docs/formats/log.md). It
is built during the outage, and again from the log after a restart. The log and the backlogs together retain up to
`log_cap_mib` for lagging peers. The log yields first, so 16 GiB are about 120 million updates of 135 bytes. Backlogs are
discarded when disk space stays low, or when their index outgrows 3% of the memory limit.

A **snapshot** is the records of one shard in key order. The receiver merges them into its store, so both replicas keep
applying entries, and the source keeps a backlog of those. A replica that does not vote yet writes the records straight into
table files of 64 MiB. Each loop receives up to 8 snapshots at once. A snapshot starts again after about 15 s without a reply,
or a restart of the receiver.

All three use replies of 256 KiB and one **transfer window** per source and loop (`repair/transfer_window.h`): what was
imported from it in the last 400 ms, within the [memory for transfers](../docs/memory.md). Imports run between live requests,
and slow down before the store would refuse writes. Bulk connections use BBR; without the kernel module `tcp_bbr` the node
logs a warning, and packet loss limits the rate.

## Scratch files

A scratch file holds blocks of [backlogs](../docs/replication.md#catch-up), without framing: their offsets and checksums are only
in memory. It belongs to one event loop, is written through the page cache with a sync after each MiB, takes no further block beyond 16 MiB, and is
removed with its last block. No process reads the files of another. Every release removes them in step 5 of its recovery,
because they are named like segments and are not listed.
