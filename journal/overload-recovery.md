# An overload that ends with its cause

## Problem

A fault of 5 s could overload a busy cluster for good ([K123](bugs/K123-overload-sustains-itself.md)). `make bench-overload-recovery` repeats
that with 30 nodes on five cores, and prints the nodes' counters per offered write. The fault affects a tenth of east, with its time servers.

**All figures come from a shared machine**, with a load average of 100 to 300 on 32 cores, and are single runs unless stated. Its capacity varied
by about a factor of two from minute to minute. "Recovered" is the first of three seconds with a p99 within 1.5 times the baseline.

## What amplified the work

Release 0.5's request path, at 18,000 uniform writes/s with speculation after 200 ms, was overloaded before the fault:

| Per executed attempt | Count | Cost of one |
| --- | --- | --- |
| Late writes, each with a reservation and a search | 0.8 to 1.0 | 12 messages for the reservation; 8 and a read on a worker for the search |
| Hedges | 0.21 to 0.29 | A further entry on three replicas |
| Resent entries | 0.05 to 0.2 | One message |
| Waits for a clock poll, repeats at the home replica, relayed messages | Below 0.01 | |

The guess had been that speculative attempts were the late ones, and that `awaits_poll` mattered. In fact **nearly all first attempts were late
too**. The version lead covers 65 ms of delay, and 30 ms once a region has lost its time servers, so a queue of that length makes every write several times
as dear. Joining repeated attempts could therefore not be enough.

## Steps

Each row adds to the previous one. From the second on, late mutations took no reservation, which is the case from format 5.

| Build | Load and fault | Result |
| --- | --- | --- |
| Before | 18,000 uniform writes/s, pause | No recovery: p50 4.1 s, and 31% fail |
| Repeated attempts join the first one | The same | Recovered after 5.5 s; up to 0.39 searches and 0.29 hedges per write meanwhile |
| Searches on spare CPU time; a budget for hedges and resends | 20,000, pause | After 8.1 s: the queue held stale retries for 7 s |
| | 20,000 Zipf, speculation after 100 ms, kill | No recovery. Up to 3,300 failures/s, and 1.3 late writes per write in the queue |
| Two replicas clear an uncontested late write from memory | The same | At most 200 failures/s. The p99 had not recovered after 10 s; it was 280 ms before the fault |
| Retries wait for at most 1 s | See [the results](#results) | |

The search queue and the budget were not measured apart on processes. The simulation's tests count the work of each.

## Joining

The home replica keeps 48 bytes for each recent write: its version, a digest, and hashes of its partition, row and columns. They are recorded at an
entry's arrival, so that a write that is acknowledged elsewhere but not yet applied counts.

| Option | Verdict |
| --- | --- |
| Join whenever the digest matches | It would also join the third of Zipf repeats whose cells have been written again. But a client whose clock stepped back would lose a write silently, against P6. `simulate --scenario cql --with equal_calls` finds that at its 26th seed. |
| Compare partitions instead of cells | Simpler, but every append to a busy partition would prevent the join. |
| Also ask a second replica | It would remove the assumption below, for a WAN round trip in each speculative attempt. Not built. |
| **The home replica alone, by cells** | Chosen |

**The assumption:** a request with the timestamp, to the microsecond, and the bytes of an earlier write is an attempt of the same call, unless the
home replica has received another write of those cells. It fails only for a client whose clock is behind, while an acknowledged write has not
reached that replica yet.

## Checks from memory

The same records clear most late first attempts. A visible write is durable on two replicas, so if two replicas of one epoch have seen no other write of
its cells between its version and its arrival, there is no conflict. A search needs further rules, because in the store a successor hides the
write that it replaced; the records keep both. The interval is as short as the write is late, so even Zipf traffic mostly passes.

## The search queue

| Option | Verdict |
| --- | --- |
| A fixed number of searches | Too few for a bulk loader on an idle node, or too many for a busy one. On paper, 16 per node keep a cluster at 80% overloaded. |
| Refuse at once | Drivers answer `Overloaded` with their next attempt, and may fail a call whose first attempt is about to succeed. |
| Follow the latency of writes | A failed node looks like a queue. |
| **Follow the lateness of the loop's timers** | The limit halves above 8 ms, and grows by half otherwise. |

A machine that other processes starve looks busy too, and then runs 8 searches per loop at a time.

## The retry budget

One budget per event loop covers the hedges and resends that only a delay has prompted. A budget per link was rejected: in a region of 100 nodes,
bursts that each cover one failure add up to a hundred. Searches and batch recovery keep their own limits, which follow the CPU and the link.

The first version exempted any write that was 0.9 s old. With 90 nodes on five cores, every write was, and it made 2.8 resends and 2.1 hedges per write.
The limit now follows the usual latency.

**The cost:** a home replica that stays slow, but answers, is bypassed for 512 writes and then for one in 32. The others wait for it.

## Results

Zipf updates on 30 nodes, with a fault of 5 s. The capacity without speculation was about 40,000 writes/s on an idle machine, and was not measured on
the shared one. These runs preceded the lower [write window](admission.md), and no write in them took a reservation. No answer was wrong.

| Writes/s | Routing | Speculation | Fault | Recovered after | Worst failures/s |
| --- | --- | --- | --- | --- | --- |
| 26,000 | Token-aware | 200 ms | Pause | 3.2 s | 235 |
| | | | Kill | 0 s, from a baseline p99 of 318 ms | 383 |
| | | | Partition | 4.9 s | 738 |
| 20,000 | Random | 200 ms | Pause | 5.1 s | 610 |
| | | | Kill | 3.7 s | 582 |
| 16,000 | Token-aware | 100 ms | Pause | 4.2 s | 79 |

With both, and while a build and a test suite used the same cores, recovery was slower. In five runs at 22,000 Zipf writes/s it took 1.8 s (from a
baseline p99 of 642 ms), 6.3 s, 7.9 s and twice over 10 s. **The target of 5 s is therefore missed**, although the median was back within 10 s in each.
Two alternating rounds with a partition did not separate the causes:

| Build | Recovered after | p99 before the fault | Worst failures/s |
| --- | --- | --- | --- |
| That of the first table | 3.6 s; over 11 s | 156 ms; 162 ms | At least 445; 260 |
| The complete request path, with a retry's second counted from its arrival (not kept) | 7.1 s; over 11 s | 1,024 ms; 287 ms | At least 1,057; 2,406 |
| The same, without reservations for delayed writes (not kept) | 5.3 s; 6.6 s | 575 ms; 784 ms | At least 1,224; 584 |

The higher p99 before the fault suggests that the lower write window, or the limit on a tenant's late writes, costs latency near the capacity.

| Other load, on those shared cores | Result |
| --- | --- |
| 26,000 uniform writes/s, pause | Recovered in 3 of 4 runs, with the median of before 7 to 17 s after the fault; the other was overloaded before it. The earlier code was so in 3 of 3. |
| Nine nodes on one core, offered 60,000 writes/s with three attempts | 17,000 succeed, **about 75%** of a closed loop's 23,000. Nearly all work is refusals: below 0.1 late writes, searches and hedges per write. |
| 90 nodes on five or seven cores, 4,000 to 9,000 writes/s | **No result:** all four runs were overloaded before the fault. |

## What remains

[overload-amplifiers.md](overload-amplifiers.md) has the later steps.

- Writes fail during the fault. A retry whose cells have been written again is refused by design, and on a busy node it may get no search at all.
- While the check of a late first attempt is under way, its repeats find nothing to join, and are logged too. In a deep overload that gave 1.5 entries per write.
- With speculation after 100 ms, below the usual latency, 30% of Zipf repeats cannot join. They get `Overloaded` after their first attempt has succeeded.
- A timely write that is delayed in its coordinator, probably by a wait for the clock, still takes a reservation: 0.14 per write when a fault starts.
- A late logged batch still costs a reservation and a search of each partition.
