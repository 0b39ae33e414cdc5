# Fair scheduling between tenants

## Problem

A tenant that sends three times what the cluster can execute must not raise another tenant's p99 by more than 20%. Once a
request has started, it shares every queue with all others: the hand-over between loops, the log, the peer connections. So
the excess has to be held back at the entry node, without knowing the cluster's capacity.

Except where stated, figures are from `make bench-fairness` with phases of 4 to 6 s: three nodes with two loops, the reference WAN, a heavy
tenant that updates one row, and a light one with 1,000 mixed requests/s. The 32-core machine had a load average of 30 to
250 from other work, so the light tenant's write p99 varied from 67 to 294 ms even alone. The medians (62 to 67 ms alone, at
a load below 110) are the more reliable column.

## Options

| Variant | Light write p50 / p99, ms | Light read p50 / p99, ms | Heavy writes/s |
| --- | --- | --- | --- |
| Only a limit of 16,384 running requests per loop | 223 / 419, 151 / 260, 164 / 265 | 64 / 239, 36 / 138, 38 / 132 | 123k, 178k, 176k |
| Rounds of 256, excess refused | 101 / 161 | 11 / 66 | 120k |
| Rounds of 64, excess refused | 79 / 121 | 4.0 / 38 | 107k |
| Rounds of 64, backpressure | 73 / 99, 71 / 97, 79 / 127 | 3.3 / 20, 2.5 / 19, 3.5 / 34 | 138k, 160k, 160k |
| Rounds of 16, backpressure | 71 / 101 | 2.3 / 22 | 121k |
| Rounds of 64, paced until 1 in 10 lags, at most 5 ms apart | 70 / 84 | 1.0 / 7.9 | 57k |
| The same, until 1 in 40 lags | 67 / 81 | 1.4 / 11 | 35k |
| **Paced until 1 in 10 lags, at most 2 ms apart** | 69 / 109, 71 / 99, 80 / 182 | 1.3 / 8.4, 1.6 / 13, 1.4 / 20 | 68k, 79k, 68k |

In the last row's runs, the light tenant alone had a write p99 of 85, 129 and 126 ms.

**A window driven by latency** (as in TCP Vegas) was rejected on paper. When the nearest region fails, every write goes from
60 to 80 ms, which looks like a standing queue, and all large tenants would be throttled in the second that matters most.
The signal is instead the age of the oldest task that one loop has posted to another, which no network event changes.

**Rounds** moved the backlog into the tenant's queue. They cost a lone saturating tenant some batching. Without WAN delay,
in two alternating runs, writes per server CPU second were 47,000 and 52,700 without rounds, 43,700 and 46,400 with rounds
of 64, and 40,500 and 40,400 with rounds of 16. That is why the quantum is not smaller.

**Refusing the excess** was the first design, so that no abandoned request would wait in a socket. A lone bulk loader then
got `Overloaded` from an otherwise idle cluster, and each refused request still had to be read and answered. A connection
with 256 queued requests is now not read. The light tenant's latency did not measurably change.

**Pacing.** The wrong guess was that short queues are enough. With rounds, the light tenant's median was still 9 to 15 ms
higher. The likely cause, not traced: group commit returns entries in batches, a saturated loop needs milliseconds for each,
and a write meets such a batch at about six steps. Idle time is what helped. It is taken only from a tenant that has a queue
and 80% of the loop's work while another tenant is active, so neither a lone tenant nor a skewed mix of many loses capacity.
The longest interval was cut from 5 to 2 ms, which guarantees 32,000 requests/s per loop, because a machine that merely
delays threads looks like saturation too.

## On an idle machine

The chosen variant at `a0ed4d5`, with 5 s of steal time in 100 s. A timeout of 100 s ended the third run.

| Capacity | Heavy writes/s | Light write p50 / p99, alone and shared | Light read p50 / p99, alone and shared |
| --- | --- | --- | --- |
| 169k | 141k | 61.4 / 62.7, 63.4 / 67.3 | 0.27 / 0.74, 0.83 / 3.27 |
| 185k | 138k | 61.4 / 62.2, 63.4 / 67.1 | 0.26 / 0.58, 0.85 / 3.17 |

## Release 0.3: pacing by blocked time

The pacer above steered by the lag of posted tasks and never went below 32,000 requests/s per loop, whatever a request cost. Reads
were 4 to 5 times slower beside updates, and a scan with a small result, such as `count(*)`, cost one unit.

| Change | Why | Effect by itself |
| --- | --- | --- |
| Reads are charged by rows and shards, and a request's further steps wait for its tenant's credit | One scan issued up to 64 reads in a task | Not measured without the next row. Together, a light read's p50 beside scans is 0.35 ms; it was 20 ms, though on an overloaded machine. |
| The signal is the time that loops spend past 300 µs in one iteration; the rate is in cost units, down to an eighth of the saturated rate | That time is the probability that a request waits, for any workload | Beside updates of one row, read p99 3.2 to 1.8 ms and write p99 +8% to +5% (medians). The heavy tenant falls from about 80% to 14% of capacity. |
| A paced tenant's sockets are read 8 KiB at a time | One read of 256 KiB decoded 1,500 requests | Not measured alone. |
| Dominance is judged over half a second, not per window | Schema statements finish in waves, so some windows held none and the tenant was never paced | With the next row, on an 8-core VM: write p99 111 to 76 ms, read p99 15 to 3.6 ms. |
| A drop writes its 256 fences 8 per millisecond | They were one task on every replica | See above. It adds 32 ms to 0.8 s. |
| Blocked loops count as a backlog, and pacing outlasts a gap of 2 s | 1 MB writes saturate a loop by being read, and never queued | On that VM, read p99 79 and 123 ms before; 56 ms with the first part; 26 and 6.5 ms with both. |

Wrong guesses:

- **A threshold of 100 µs.** With only the light tenant, 6 to 11% of the iterations used more processor time than that, which was 1 to 2%
  of the time and above the target of 0.5%. Every paced tenant fell to its lowest rate. On the idle machine 100 and 300 µs gave
  the same result nevertheless (2.2 ms at 25,800 writes/s, against 1.0 to 2.3 ms at 26,000 to 29,600).
- **Starting at half the saturated rate.** A backlog can also come from a slow disk, a quota or an outage, and the tenant then
  stayed slow on idle loops. The rate now starts at its maximum, and a backlog behind a rate quota does not count.
- **A lower floor.** At a 40th instead of an eighth, about 3,000 writes/s, read p99 on the noisy VM was no better (3.0 to 4.6 ms).
- **Rounds of 32 every 500 µs** instead of 16 every 200 µs gave 1.1 ms in one run, within the others' range.

These figures are from `820c232`, with under 1 s of steal time per run:

| Heavy tenant | Write p99, alone | Shared | Read p99, alone | Shared | Heavy share of capacity |
| --- | --- | --- | --- | --- | --- |
| Updates of one row | 62.3, 62.0, 62.2 | 64.4, 65.0, 72.7 | 0.56, 0.48, 0.49 | 1.8, 2.3, 1.0 | 16%, 12%, 14% |
| Uniform updates | 62.1, 62.0, 67.1 | 63.2, 63.4, 63.5 | 0.49, 0.45, 0.46 | 1.4, 1.1, 0.9 | 14%, 15%, 12% |
| Scans of 100 rows | 62.1, 61.8, 62.0 | 64.0, 63.6, 62.7 | 0.49, 0.45, 0.44 | 1.6, 1.2, 1.0 | 16%, 19%, 24% |
| 1 MB writes | 62.9, 62.0, 62.1 | 89.6, 74.5, 70.9 | 0.59, 0.46, 0.52 | 6.9, 5.7, 3.7 | 11%, 11%, 10% |
| CREATE, INSERT, TRUNCATE, DROP | 62.6, 63.0 | 66.3, 69.6 | 0.61, 0.48 | 2.4, 4.0 | 42%, 44% |

They precede the 2 ms lag limit for tenants that are not dominant ([peak.md](peak.md)), which leaves a paced tenant as it was.

## The target of blocked time

With a target of 0.5%, the heavy tenant sat at its floor. Worse, a tenant whose normal demand was above a seventh of the capacity
could not leave pacing after one backlog. A sweep on 8-core VMs with noisy neighbors, one 7 s run per cell, with the entry node on
three cores. Cells have the light tenant's write p99 and read p99 in ms, then the heavy tenant's requests/s in the last seconds.
Alone, the light tenant's p99 was 65 to 78 ms (once 99) and 0.7 to 3.5 ms (once 6.7).

| Target, floor | Updates, VM 1 | Updates, VM 2 | Updates, VM 3 | Scans | Schema statements |
| --- | --- | --- | --- | --- | --- |
| 0.5%, an eighth | 80, 5.3, 18k | 83, 5.2, 20k | 109, 8.6, 20k | 68, 2.1, 340 | 76, 4.2, 157 |
| 5%, an eighth | 79, 4.7, 21k | 80, 4.0, 31k | 78, 3.5, 28k | 65, 1.5, 3,900 | 84, 6.2, 182 |
| 15%, an eighth | 79, 5.9, 43k | 74, 3.6, 69k | 75, 5.7, 134k | 64, 1.3, 3,800 | 95, 11, 243 |
| 30%, an eighth | 77, 5.7, 56k | 72, 3.0, 72k | 76, 6.5, 152k | 82, 9.1, 4,100 | 130, 20, 325 |
| 0.5%, a half | 76, 4.8, 47k | 69, 2.6, 64k | 69, 2.0, 86k | 115, 35, 3,000 | 93, 9.4, 236 |
| No limit but the highest rate | 77, 5.2, 58k | 70, 2.9, 76k | 72, 4.8, 152k | 233, 148, 2,900 | 168, 17, 345 |

The sweep with 1 MB writes gave no result: its first run exceeded the script's timeout. Beside updates the low targets bought
nothing. Scans need the low floor and at most 15%; schema statements prefer less. 10% was chosen between the second and third rows.

[Figures of release 0.3](release-0.3-figures.md#tenant-isolation) has the result on an idle machine. A tenant that updates keeps 36 to 45% of
the capacity instead of 12 to 16%, at about the same write p99 of the other. But schema statements are now hardly paced: the other's write
p99 rises 21% and 28% instead of 6% and 11%, and once to 715 ms, which is undiagnosed. They need a lower target of their own. The runs
with 1 MB writes were cut off by a timeout of 40 s.

## Release 0.4: preemption

The target became 80% of the capacity for the heavy tenant, with the light one's write p99 within 10% and its read p99 within 2 ms.
A read that changes loops waited for parts of three iterations. While a tenant dominates, loops now poll the other connections
between any two tasks, pass their reads on at once, and flush their responses at once.

One sweep on an idle 32-core machine at `e4df9cc`, with the parameters changed at run time and 3.5 s per cell. Cells have the heavy
tenant's share of the closed-loop capacity, then the light tenant's write and read p99 in ms. Alone these were 61.6 and 0.4. The
capacities were 195,000, 11,300, 312 and 148 per second; the last is too low, since the open loop exceeds it.

| Variant | Updates | Scans | Schema statements | 1 MB writes |
| --- | --- | --- | --- | --- |
| 0.3's pacing: 10% of the time past 300 µs | 26%, 66.3, 2.2 | 26%, 63.6, 1.5 | 81%, 69.9, 7.5 | 53%, 68.1, 3.6 |
| The same with preemption | 34%, 65.8, 2.0 | 25%, 62.5, 1.1 | 59%, 70.1, 5.7 | 47%, 67.8, 3.1 |
| No pacing | 80%, 75.3, 9.3 | 56%, 66.6, 4.3 | 118%, 96.5, 29 | 205%, 96.8, 21 |
| No pacing, with preemption, as in all rows below | 81%, 72.7, 4.3 | 56%, 65.3, 3.3 | 100%, 163, 62 | 253%, 80.9, 11 |
| Reads of 32 KiB, rounds pause at a lag of 200 µs | 74%, 72.4, 4.1 | 44%, 64.3, 2.1 | 123%, 84.5, 11 | 194%, 242, 7.9 |
| Reads of 32 KiB, quantum 128 | 89%, 80.9, 8.0 | 50%, 71.4, 6.1 | 118%, 82.7, 12 | 259%, 94.2, 14 |
| Reads of 32 KiB, no [shedding](overload.md) | 57%, 246, 131 | 63%, 67.3, 4.4 | 116%, 98.8, 17 | 53%, 69.6, 4.1 |
| Paced to 5% past 1 ms | 50%, 70.1, 2.8 | 45%, 65.8, 3.2 | 97%, 71.9, 6.6 | 44%, 66.8, 3.0 |
| Paced to 2% past 2 ms | 63%, 71.9, 3.9 | 57%, 67.8, 4.3 | 34%, 198, 124 | 41%, 67.3, 3.2 |
| Paced to 2% past 700 µs | 34%, 65.5, 1.6 | 37%, 63.7, 2.0 | 37%, 67.1, 4.7 | 15%, 64.5, 2.1 |

Preemption alone halves the read p99 beside unpaced updates at no cost, but no variant meets both parts of the target: 80% costs the
light tenant 18% on writes and 4 ms on reads. P8 protects the light tenant, so the default is 4% past 700 µs, between the last row and
the third from last. With it, a dominant tenant's responses wait 2 ms for a shared system call, and preemptive loops run no
inline iterations; neither was measured alone.

The defaults at `40cf6b3`, in three runs of `make bench-fairness ARGUMENTS="--seconds 5"` on that machine. Unlike in the runs of release
0.3, the light client has its own cores.

| Heavy tenant | Its share of the capacity | Light write p99, alone | Shared | Light read p99, alone | Shared |
| --- | --- | --- | --- | --- | --- |
| Uniform updates | 41%, 52%, 45% | 61.6, 61.4, 62.5 | 67.6, 67.6, 67.3 | 0.42, 0.43, 0.58 | 1.9, 1.7, 2.0 |
| Scans of 100 rows | 63%, 68%, 62% | 61.3, 61.4, 62.1 | 63.7, 63.2, 66.6 | 0.40, 0.41, 0.58 | 1.4, 1.4, 1.6 |
| CREATE, INSERT, TRUNCATE, DROP | 65%, 60%, 62% | 61.3, 61.6, 61.3 | 67.6, 69.9, 70.9 | 0.42, 0.42, 0.40 | 4.0, 5.0, 5.6 |
| 1 MB writes | 23%, 19%, 27% | 61.4, 61.4, 61.3 | 66.0, 66.0, 65.8 | 0.42, 0.42, 0.32 | 3.4, 3.2, 2.7 |

No request of the light tenant failed. Its bounds (write +10%, read +2 ms) hold beside updates, barely, and beside scans. Beside 1 MB writes
only the write bound holds, and beside schema statements neither. The share of 80% is missed in every row.

The wrong guess was that single tasks are too long. In a profile beside updates and schema statements, on a busy machine, under 3% of the
loops' processor time was in tasks above 0.5 ms. What remains is probably the kernel giving a loop's core to the store's writer or a
compaction, since the node has three cores for two loops. Shorter time slices (`sched_setattr`, Linux 6.12) are untried.

## What release 0.3 missed

- Local reads miss the 20% bound, which allows 0.1 ms. More pacing does not help: with the heavy tenant near its floor, the light
  tenant's median was still 0.15 ms higher. An iteration of an almost idle loop that took over 100 µs spent about 100 in deferred tasks, 55 on
  socket events and 30 on flushing, and a read that arrives meanwhile waits for the rest of it and for the whole next one. The heavy client,
  which generates 500,000 requests/s or more on the light client's cores, may add to the tail; that was not separated. Meeting the bound
  needs reads that preempt the write path, or a loop that is reserved for tenants below their share.
- A 1 MB write blocked a loop for about 2 ms on the VM, mostly in copies and page faults, and it shares the log's syncs and the peer
  connections with small writes. Even 45 of them per second raise write p99 by 14 to 43%. They would have to be logged and sent in pieces.
- The price is high: beside any other active tenant, a dominant one with a backlog keeps about a third of the capacity. It cannot
  leave pacing while its demand is above the paced rate, even if the node could carry that demand.
- Two tenants that overload a node together are not paced, since neither has 80%. Only the rounds protect the others.
- A node sees only its own loops and tenants. It neither notices a saturated replica on another node nor paces for a tenant
  that uses only other nodes.

## Rules of release 0.4

| Work | Scheduling |
| --- | --- |
| Any request | Costs more with its size, its result, and the rows that it reads, whether or not it returns them. |
| A scan, an aggregate, a batch of many texts | Continues in steps, each of which waits for its tenant's turn. |
| A statement above 16 KiB; a row or write whose expressions, collections or keys need about 1 ms or more | Is parsed or evaluated on a worker thread, one per tenant and loop. A write that waits over 1 s for it gets `Overloaded`. |
| Schema changes | Cost 256 requests each. A role runs at most 64 per loop. |

A tenant that is alone may saturate a node. One that has a backlog and makes 80% of an event loop's work for half a second,
while another tenant uses the node, is paced, and the other tenants' reads preempt its work. Its rate falls until the loops'
iterations are short, but not below an eighth of what it had. Pacing ends 2 s after the backlog or the other tenants' last
request. So a bulk load beside live tenants runs at less than half its speed on an idle cluster.

## Urgent local reads, and schema storms

Two sweeps on an idle 32-core machine, with the parameters changed at run time and one run of 3 s per cell, so a p99 rests on 15 reads. The
light tenant had 1,000 or 4,000 rows, not the benchmark's 10,000. Alone, its write p99 was 61.5 ms and its reads 0.2 / 0.4.

| Beside uniform updates | Heavy share | Write p99, ms | Read p50 / p99, ms |
| --- | --- | --- | --- |
| With [read-ahead](overload.md#reading-ahead) only | 55% | 67.8 | 0.66 / 4.5 |
| `SCHED_BATCH` for the store's threads; not kept | 56% | 67.8 | 0.65 / 4.1 |
| Also time slices of 200 µs for the others; not kept | 58% | 67.3 | 0.66 / 4.7 |
| Preemption between timers and between forwarded messages | 42% | 67.1 | 0.58 / 4.1 |
| **Also urgent delivery of the local read**; two runs | 49%, 50% | 67.1, 67.3 | 0.33 / 4.4, 0.29 / 4.0 |
| The same, with a target of 25% blocked time | 64% | 67.1 | 0.29 / 4.9 |
| The same, practically unpaced | 80% | 71.2 | 0.33 / 6.1 |

Preemption had missed the last step of a read: the coordinator's message to the replica on its own node waited in one batch with the heavy
tenant's writes. Delivering it first halves the median, also beside scans (0.77 to 0.30 ms). It does not move the p99.

A schema storm sat at the pacer's floor with the loops blocked half of the time. Queueing makes a `TRUNCATE` late, which adds a search of all
256 shards; those searches and their status lookups were 28% of the node. With the lookup fixed and a floor of a 64th, not measured apart, the
light tenant's write p99 fell from 82 to 116 ms to 71, and its read p99 from 10 to 50 ms to 4 or 5. The storm keeps 25% instead of 40%.
The same floor for 1 MB writes was reverted. They ran faster with it, probably because the tenant no longer counted as dominant and left
pacing, and the light write p99 rose from 65 to 68 and 121 ms. The cause is uncertain: after the revert, two runs on a loaded machine
had 65 and 101 ms.

**What remains.** The share of 80% costs the light tenant 16% on writes, which share the log's batches and the peer connections with the heavy
tenant's on three nodes. A read p99 of about 4 ms appears in nearly every cell, even beside 24 schema statements a second, so pacing does
not cause it. It equals the kernel's tick; that is a suspicion, and no trace has confirmed it.

Beside large rows and tombstones (`make bench-large-rows`, one run of 10 s each on an idle machine), the light tenant had no failure. Its write
p99 was 63.1 to 63.5 ms against 61.6, and its read p99 2.4 to 2.5 ms against 0.57.
