# Wake-ups at low load

At 3,600 mixed requests/s on nine nodes, release 0.3 spent 290 to 660 µs of CPU per request, depending on the host, against
19 µs at saturation. In a profile, 26% was the scheduler, 21% the log's writes, 16% `sendto`, and under 20% the product's
own code. Threads were scheduled 45,000 times a second, twelve times per request. So the cost is the number of wake-ups.

Each change was added to the previous one, and run once on each of three 8-core virtual machines: nine nodes with two loops,
the reference WAN, `loadgen -rate 3600 -records 50000 -tenants 100`, 8 s of warm-up and 10 s measured.

| Change | CPU µs per request | Read p99 ms |
| --- | --- | --- |
| Release 0.3 | 621, 288, 662 | 1.0, 0.4, 1.1 |
| With read leases and the clock's thread | 633, 300, 676 | 1.0, 0.4, 2.1 |
| A loop runs the tasks that it sends to a sleeping loop | 581, 287, 662 | 0.7, 0.4, 1.5 |
| The idle log writer runs its completions | 501, 275, 631 | 0.6, 0.4, 1.1 |
| No timers for datagrams before the first loss, and none on control links | 478, 243, 563 | 0.6, 0.4, 1.0 |

At 40,000 requests/s on three nodes none of these changed anything (83 to 87 µs): the loops seldom sleep. A loop runs
another's tasks only after an iteration below 150 µs, so that a busy node still uses all of its cores.

A new WAN link sends its first 2,000 writes as datagrams too, to find loss. Each had a timer for its second copy and one for
the feedback, and a control link needed 200 s to use up that budget.

A temporary build then counted the reasons for one node's wake-ups during 10 s and 4,000 requests, with
[parallel writes](parallel-writes.md): 13,800 for sockets, 4,500 for timers, 1,200 empty polls and 400 for posted tasks.
Of the timers, 1,500 were per-shard resend checks, which now share a 50 ms grid, 950 commit waits and 420 delayed syncs. The
sockets are the floor of this design: a request, and for a write two appends and two acknowledgements.

Not built:

- **Asynchronous log writes.** They would move the flush to a kernel worker, whose CPU time the process is not charged for. The
  figure would fall by more than the machine's load.
- **Sleeping for a minimum time between iterations.** A request passes four loops, so 0.5 ms each would cost more latency than
  the main number has to spare.

## The second attempt at half of release 0.3

The target is still missed. A new cluster needs 0.63 to 0.77 of the CPU time of 0.3. Most of that gain ends after a minute, when 0.3
has sent its initial datagrams too.

Consecutive runs on two 8-core virtual machines could not rank the changes: one binary took 347 µs on one and 647 on the other, and
the order of the variants differed between them. So the figures below come from two clusters that ran at the same time on the same
eight cores of a loaded machine: nine nodes with two loops, 3,600 requests/s, 20,000 records, 9 s of warm-up and 7 s measured.

| Change | CPU µs per request, each pair | Disk KB per write | Kept |
| --- | --- | --- | --- |
| Bursts of empty datagrams end a new link's initial copies after 220 writes instead of 2,000 | 536 to 536, 445 to 368 | Unchanged | Yes |
| Delayed syncs wait in the log's writer, on a timer that loops set without waking it | 588 to 583, 554 to 557 | 9.9 to 7.9, 12.0 to 10.0 | Yes, for the disk |
| Both, with at most two losses per feedback, and unrelated commits | 550 to 429, 571 to 442 | 11.4 to 9.0, 10.9 to 9.2 | Yes |
| From release 0.3 to that build | 575 to 444, 704 to 444, 633 to 428, 677 to 481 | 13.9-21.5 to 7.0-10.6 | |
| The loop makes an urgent sync itself | 464 to 451, 444 to 434 | Unchanged | No: a slow disk would block reads |
| The far peer's entry waits up to 50 ms for another packet, and its sync 25 ms | 500 to 350, 512 to 418 | 10.3 to 8.4, 11.1 to 9.3 | No, see below |
| The executable's code on private huge pages (one loop, shorter runs) | 401 to 436, 417 to 459 | Unchanged | No |

**Wrong guesses.** The writer's timer was expected to save 4% of the CPU time. It saves a sixth of the syncs, because all loops now
share them, but each iteration submits its own batch, and the total did not move. The bursts alone often gained nothing: some links
reported loss on the loss-free emulator, and then stayed on datagrams for minutes. Limiting one feedback to two losses made that
rarer and shorter. The source of those losses was not found; reordering on the loopback device is a guess.

### Where the time goes

| Per request | 0.3 | Now | Floor with three prompt replicas |
| --- | --- | --- | --- |
| Times that a loop is scheduled | 10.7-12.3 | 4.2-5.6 | 3: the request, and half of two appends and two acknowledgements |
| Times that the log's writer is scheduled | 2.8-4.4 | 2.0-2.5 | 1.5: 0.75 syncs, each a write and a flush on a disk without FUA |
| Times that the clock's thread is scheduled | In the loops | 0.3 | 0 |

That is 6.5 to 8.4 against a floor of 4.5. A profile has 54% in the kernel: 16% in `epoll_wait`, 15% in `sendto` and 11% in `pwrite`.
The rest has no function above 1.5%. It is several times the 25 µs of a saturated write, probably because each wake-up starts with
cold caches; the machine has no hardware counters to confirm that. At one request per second, a node of a new cluster is scheduled about
750 times a second in both releases, and uses 47 ms of CPU time per second against 37 in 0.3 (one run).

Only the lazy far peer comes near half. Its healthy p99 is the same, but the writes in flight when the near peer fails would take up
to 75 ms longer, against a budget of 8 ms in the worst second. Latency is the main number, so it was rejected. To repeat it, make
`is_queued` in `Origin::send_entry` independent of the load, with those two delays.

Untried: profile-guided code layout; one status packet per peer instead of one per slice of 16 replicas; one active loop at low load.

### Disk bytes on a new cluster

A write costs 1.5 syncs of 4 KiB. Until the first flushes release segments, after 30 to 60 s, each block is also written once with
zeros, so a new cluster stays above 8 KB per write. Without the zeros, each sync would commit the file system's journal, which is not
counted for the process but costs more. Zeroing at start-up only moves the bytes out of the measurement, and this disk has no
write-zeroes command.
