# Capacity

## Runs on a loaded machine

One run each, on one shared 32-core machine with a load average of about 200, so the times are pessimistic.

`make bench-capacity ARGUMENTS="--records 600000 --memory-mib 512"` uses three nodes on the reference WAN, and records
of 400 bytes in 12 attributes.

| Quantity | Value |
| --- | --- |
| Disk per record, after compaction | 380 bytes |
| Log per inserted record | 529 bytes |
| Memory of an empty node | 43 MiB |
| Memory after a restart with 0.23 GB of data | 59 MiB |
| Peak memory during a catch-up or rebuild, with a limit of 512 MiB | 159 MiB |
| Catch-up, restart included | 317 MB of log in 3.7 s: 86 MB/s, or 160,000 records/s |

Performance has the rates of [rebuilds](release-0.3-figures.md) and of [catch-up](release-0.3-figures.md) on more data.

`make bench-idle` runs empty nodes with one loop each. Figures are the median (maximum) over the nodes, from one run
on a heavily loaded 32-core machine. In two earlier runs the busiest of 300 used 0.78% and 0.95%.

| Nodes | Start | Memory | CPU, % of a core | TCP payload sent to peers |
| --- | --- | --- | --- | --- |
| 30 | 1.3 s | 43 (45) MiB | 0.68 (1.00) | 17.8 (23.7) kB/s |
| 300 | 3.8 s | 39 (40) MiB | 0.29 (0.71) | 2.3 (8.5) kB/s |

Traffic falls with the cluster's size, because most of it is the status of replicas, and each node has fewer of them.

## Release 0.4

Commit `a46afa7`, each command once on an idle virtual machine of 8 cores, which all nodes and clients share. No request failed.

| Command | Result |
| --- | --- |
| `bench.idle`, 30 nodes | Start 1.1 s; 43 (46) MiB; 1.12% (1.60%) of a core; 19.6 (25.4) kB/s |
| `bench.idle`, 300 nodes | Start 10.5 s; 41 (46) MiB; 0.68% (1.34%) of a core; 2.7 (11.0) kB/s |
| `bench.rebuild --megabytes 2000 --cores-per-node 2 --steady-seconds 4` | 250, 205 and 204 MB/s, with both cores busy |
| The same with `--shards 3 --wan reference --memory-mib 8192` | 143, 122 and 141 MB/s |
| `bench.catch_up --rate 30000` | 1.8 million writes in 3.8 s: 158,000 per second and node |
| `bench.growth --rate 3600 --records 100000 --repeats 1` | East's write p99: 67.8 ms before, 75.5 growing, 75.8 with 18 nodes, 75.8 shrinking, 67.6 after |

**The busiest idle nodes miss 1% of a core.** On 150 nodes they were the time servers and a few others, with about 130 wake-ups per second, of which the clock
has 55. A wake-up costs about 100 µs on these machines, half of it in `epoll_wait` and `sendto`.

**Growth misses 10% by a point or two in east and west.** The moves add nothing to the p99 of the settled 18 nodes, which share the 8 cores and receive half
of their requests forwarded.

## Rates behind the repair times

| Event for a node with 400 GB | Limit for each replica | Time |
| --- | --- | --- |
| Planned move within its region | `move_mib_per_second` = 32 | 1.3 h |
| Rebuild in europe, with Linux's default send buffer | 31 MB/s at 80 ms | 1.4 h |
| Rebuild in east or west, with that buffer | 41 MB/s at 60 ms, computed | 1.1 h |
| Rebuild in europe, with a send buffer of 32 MiB | 40 to 61 MB/s between virtual machines | 43 to 65 min |
| Rebuild in europe, without a limit from TCP | 94 MB/s through the WAN emulator | 28 min |

At 60,000 writes/s, a node with three replicas receives 700 writes/s, or 0.37 MB/s of entries if each is a whole record. An hour's
absence is 2.5 million entries, or about 15 s on one core at [the measured rate](release-0.3-figures.md) for
small updates. A peer keeps them in [backlogs](../docs/replication.md), so the default log cap lasts about 13 hours; after
that, the node takes a snapshot, which is slower than a rebuild, because it merges into existing data.

## The log of release 0.7

One run of `make bench-capacity ARGUMENTS="--records 200000 --memory-mib 512"` at `c17a1c3f`, on two cores of a busy machine, gave 382.9 bytes per record on disk and **1,060.7 in the log**, twice the figure above.
The cause was not traced. Runs with 600,000 records on 0.6 and 0.7 did not finish their load within 240 s, at load averages of 100 to 160. The manual uses the higher figure.
