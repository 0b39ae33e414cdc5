# A load generator that checks every answer

**Problem.** A figure counts only if every answer was right, the same client must drive Cassandra, and it must offer
600,000 requests/s while leaving most cores to the servers.

**Client.** A stock driver spends a goroutine or a future on each request. The generator has its own CQL client of about
600 lines instead: each connection has one reader and one writer, and all requests that become due together leave in
one write. It made 766,000 checked point reads/s on 3.2 cores and 442,000 updates/s on 1.8 cores, on a loaded machine.
Because an own client could share a misreading of the protocol with an own server, it was first run against Cassandra 5,
and `--workloads ycsb` repeats the write figure with go-ycsb.

**Open loop.** Go's timers round up to about a millisecond when the process is idle, which would be a third of the 3 ms
budget. The pacer sleeps in `nanosleep` on a locked thread, and reports its own lateness as `schedule_lag`.

**Checker.** Options:

| Option | Verdict |
| --- | --- |
| Record the history and check it afterwards | Exact, but 30 minutes at 300,000 requests/s is 540 million entries. |
| One writer per key, one write in flight | Trivial to check, but the hottest Zipf key would be limited to one write per round trip, which changes the workload. |
| Per key, the oldest write that may still be current | Chosen: 40 bytes per key, and any number of concurrent writers. |

When a write starts, it notes the key's oldest unfinished write. When it is acknowledged, every write before that one is
known to be overwritten. This is conservative: while a key always has writes in flight, a value that is stale by less
than one round trip passes. Timed-out writes are exempt for ever and refused writes must never appear. The checker does
not test that reads are monotonic.

A mistake found by reading, before it fired: a missing row was a violation at every consistency level, but a LOCAL_ONE
read in europe may legitimately miss a row that west acknowledged 70 ms ago. Such reads are now counted separately for
30 s after an insert, and `bench-compare` fails if they exceed 0.1%, so that empty answers cannot pass as speed.

`tests/integration/test_load_generator.py` deletes and overwrites data behind the generator's back and expects each to
be reported.

The same holds for a part of a row ([K450](bugs/K450-load-generator-rejects-lagging-row.md)).

## Checks and report in release 0.4

Every value encodes its key, its column and the number of the write that stored it. A wrong answer is:

- a value that no write stored there, or whose write was refused (`Unavailable` or `Overloaded`);
- two attributes that are always written together but come from different writes;
- an overwritten value, in a QUORUM read or a read through the node that acknowledged the newer write;
- a missing, extra or misordered row. A weak read may lack rows for 30 s after an insert; those are counted as
  `lagging_read_count`.

A write that timed out may appear at any later time. Of two concurrent writes, either may win.

`phases` has one entry for each workload and rate. It holds `writes` and `reads` (counts and percentiles) for the whole
phase, for each of its `seconds`, and again for each of the `regions`. Percentiles are at most 0.4% too high. A failed
request ranks above every latency, and a percentile that falls on one is `null`. `schedule_lag` is how late the
generator itself sent requests; if that is large, the client needs more cores or `-connections`.
