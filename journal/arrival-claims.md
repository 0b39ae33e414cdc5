# Claims: a write with an uncertain arrival meets the requests of its interval

## Problem

A write without a timestamp has the version of [the end of its arrival](connection-order.md#the-arrival-is-an-interval), and searched only the stored cells of that interval.
Those lack a removal that found nothing ([K1306](bugs/K1306-unstamped-append-passes-barrier.md)), and a write that is still in flight
([K1307](bugs/K1307-uncertain-writes-miss-each-other.md)). Both can also reach the replicas after the search.

## The rule

Such a write takes effect only if every instant of its interval gives the same result. Before its search it **claims** the interval at the replicas,
which refuse the second of two requests that conflict.

| The other request, from another connection | It came first | The claim came first |
| --- | --- | --- |
| A claimed write with an overlapping interval, on any node | The claim is refused | Its claim is refused |
| A list edit with a version in the interval | Its barrier refuses the claim | Its barrier is refused |
| A ballot in the interval | Its barrier refuses the claim. So does a higher one if the claimed write is conditional | The cells count as reserved, so the next ballot follows the write |
| A write that reserves its cells, such as a logged batch, and makes no claim | The claim waits for its end | Its reservation is refused |
| Any other plain write in the interval | The claim waits for its commit, and the search finds it | Its origin refuses it |
| A conditional write that starts in the interval, if the claimed one is conditional | Its ballot refuses the claim | Its ballot marks the claim, whose write is then refused |
| `TRUNCATE` | The write is refused, as before | It is discarded with the table's other writes |

### The claim is a barrier

Claims first went to two of three acceptors, and stayed in memory. A plain write needs no quorum before it is logged, so that missed the uncommitted ones ([F9](bugs/F9-paused-node-dates-unstamped-write-late.md),
[K1307](bugs/K1307-uncertain-writes-miss-each-other.md)) and those of the third origin ([K1460](bugs/K1460-origin-without-claim-accepts-delayed-write.md)). The first version of this entry rejected
a barrier for its cost, without measuring it, and expected only second faults to show the gap. A slow sync or the distance of the far region was enough.

Now a claim is raised and passed like the barrier of a list edit. Each origin logs it and reports its position, a silent one is sealed, and the search follows the positions.
Only the comparison differs: by values, and within the interval. The third replica gets 600 ms instead of 150, because claims are frequent when replicas are slow.

| Option | Result |
| --- | --- |
| Refuse every write with an uncertain arrival | Not built. It would delete all claims, but fail 70% of the writes of the loads below. |
| Refuse it if the third replica is silent | Not built. A bulk load would fail beside one stopped node. |
| Let the follower of a plain write report a claim | Not built. It adds to every acknowledgement, and the write would be committed and answered with a timeout. |

Four connections sent 16,000 writes without timestamps, in two bursts that each waited 0.15 s in a paused node. About 70% claimed. The figures are seconds, from two alternating runs on a busy machine.

| Load | Two acceptors | Barrier | Failed writes |
| --- | --- | --- | --- |
| Distinct partitions | 1.3, 1.2 | 1.5, 1.5 | None |
| Rows of one partition | 1.9, 1.6 | 1.8, 2.1 | None |
| One counter | 1.1, 1.2 | 1.5, 1.7 | None |
| Conflicting values of 1,000 keys | 2.9, 1.9 | 2.6, 2.8 | About half in both |

Beside a paused replica, the first two loads took 4.0 and 3.1 s instead of 2.2 and 1.9, in one run each. No write failed there, nor beside a killed replica or two of release 0.6.
On the WAN, the claim takes the round trip to the farthest region instead of the nearest. These runs lacked the WAN, and so missed that a bulk load then failed
([K1670](bugs/K1670-claimed-writes-exceed-target-latency.md)), as it still can on a busy node beside a slow replica ([K1671](bugs/K1671-slow-replica-fails-claimed-backlog.md)). Of 2,646 pairs of 21 kinds of write, none differed from a sequential execution.

Only scripted simulations check this order. A rule in the `cql` model, that a write without a timestamp loses to one that starts 300 ms after its arrival, held in 800 seeds with faults.
But it also held in 1,200 seeds with the whole check removed from the product, so it was not kept. The workload would need short pauses with conflicting writes in them.

### Reservations

Before claims were barriers, the search saw a write only if that committed within the version lead. Every slower write already reserves its cells at two acceptors, so the reservation meets the claim
([K1463](bugs/K1463-unstamped-write-undoes-logged-batch.md)). The claim waits instead of being refused, because the search then compares values, and the other write may yet fail.
A write that will claim its own interval is exempt: two of them would wait for each other.

A conditional write takes effect at a ballot above its interval. The proposer therefore compares it with the removals since the start of that interval
([K1461](bugs/K1461-conditional-append-undoes-conditional-removal.md)).

## Options

| Option | Result |
| --- | --- |
| Send the lower bound with the write, and test the barriers against it | Not built. It misses a removal whose barrier follows the write, and leaves K1307. |
| Register the writes in their node | Not built. It misses a second paused node. |
| Raise a full barrier, as a list edit does | Rejected at first, and [built later](#the-claim-is-a-barrier). Each write logs a record on three replicas and scans the intents. |
| Claim a footprint | Only above 64 KiB. A footprint has no values or elements, so increments, additions to a set and equal static values of a bulk load would refuse each other. |
| **Claim the mutation, and compare with `ConflictDetector`** | Chosen. A conflict means the same as in the search. |
| Release a claim after its write | Wrong: a lower write can arrive from another paused node seconds later, and its search would take the claimed write for a successor. |
| Refuse a shard's lower writes once a claim is evicted, as for barriers | Not built: a bulk load would refuse its own writes. An evicted claim leaves 12 bytes that name its row, and a lower claim of that row gets `Overloaded`. |

The claim follows the version lead, counted from the time at which the node reads the request. Timely writes are logged by then, so the uncertain write is the one that is refused.
Counted from the arrival, that wait has already passed after a long pause, and the search would race with the writes from the node's other sockets.

The mutation of a claim is in memory, and only its version is logged.
An acceptor that has inherited a barrier from the interval does not answer, and the other two decide.

## Measurements

These are of claims at two acceptors. Three nodes with one loop and 256 MiB each, and six connections with 5,000 unprepared writes in flight each, all on two cores of a busy machine. The nodes were paused for 60 ms
after every 100 ms of running, for 4 s. Old and new alternated three times, and the new build has some unrelated optimizations of the write path.

| Load | Before, thousand writes per second | After | Writes that claimed | Failed writes before; after |
| --- | --- | --- | --- | --- |
| Distinct partitions | 31.4, 19.9, 28.4 | 30.2, 25.3, 24.6 | 7 to 11% | None |
| Distinct rows of one partition | 27.6, 28.0, 21.4 | 23.9, 22.3, 25.5 | 8 to 16% | None |
| Additions to the sets of 50 rows | 14.4, 12.7, 13.4 | 11.2, 10.0, 9.5 | 13 to 15% | 0, 6.8%, 0; 2.7%, 11.3%, 0.8% |

The first two differ by less than the noise. The third was about a quarter slower and failed more often, with `Overloaded` and `WriteTimeout`: its runs lasted until the age limit of 7 s.
There, each write is compared with all overlapping claims of its row. In a profile, the table of claims took 5% of the samples. Two thirds of that were writes that listed those claims to find their own,
which is now a lookup. After that change, three more alternating runs of the third load gave 15.2, 13.2 and 7.9 before, and 15.3, 12.9 and 8.5 after.
Of their writes, 1.4%, 4.1% and 69% failed before, and 0, 0 and 5.4% after, so that load is beyond the capacity of both builds.
Those figures precede the index of claims, which ended the pairwise comparisons ([K1462](bugs/K1462-claims-are-compared-pairwise.md)).

A write with a timestamp tests one more empty map, and only if it is below its shard's latest barrier.
