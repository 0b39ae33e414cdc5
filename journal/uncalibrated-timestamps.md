# Client timestamps are never calibrated

Release 0.5 measured each connection's clock error. Each rule of that measurement guessed whether a timestamp was delayed or wrong, and each guess
had a bug: K2, K292, K328, K331, K356, K369, K376 and K380. The fixes of K356 and K369 each caused the next one. [Write order](write-order.md) has that history.

Now a version is a function of the timestamp alone. Where that function has no right value, the write is refused.

## Timestamps that are ahead

| Option | Result |
| --- | --- |
| Cap the version at the arrival | Reorders one client's writes across nodes (K380) |
| Log the future version at once | Followers hold an entry until its version has passed, so one fast client would delay a whole stream. A list edit would read a second too early. |
| Refuse above 10 ms | Right, but fails ordinary laptops and containers. Format 4 does this, because release 0.5 would calibrate such a clock. |
| **Hold the request for up to 1 s** | Chosen. It waits where it would wait for a clock, so plain, conditional and schema statements share one rule. |

Admission control deducts the hold from a write's latency, which it would otherwise take for congestion.

The Java driver drops the message of a `WriteTimeout`. So only an age of 7 s to a minute gets that error, since an earlier attempt is then likely. Any other
difference gets `Invalid`, unless the cluster is about to adopt it.

## Equal timestamps

The plan was to order them by content alone. The logical counter has no room for that: 27 bits number a loop's requests, which the conflict search needs to
recognize its own later writes, and two count repetitions. A hash of the three remaining bits would order nothing. They hold ranks instead:

- A delete beats a write. That is the tie that loses data (K381).
- A timely attempt beats a late one, so a speculative attempt does not bring back a value that its tie has replaced.
- One bit halves the microsecond, for the ramps below.

Two other writes with one timestamp on different connections remain concurrent, and repeated attempts that are all timely or all late can alternate between them.
The first version refused a late resend that followed its own timely attempt on one connection. It now inherits that rank. A logged batch can be repeated
three times after fences, instead of five.

Format 4 has no ranks, since release 0.5 would not set them. It first kept that release's rule, which raises a repeated timestamp by a microsecond.
Seed 154 of the `cql` simulation showed that this reorders even strictly increasing timestamps: a request that was sent again after `Unprepared` overtook its
successor. The counter alone now orders a connection's ties.

## The constant

Release 0.5 added the measured wall offset and lead of the moment. So a resend got another version when the lead changed (K371), and a step back of the wall clocks
made a delayed write timely. The cluster record now holds epochs, which divide the *timestamps*, not the time of arrival.

| Change of the constant | Rule | Why |
| --- | --- | --- |
| Up by at most a minute | It jumps at a timestamp that no node has accepted yet. | Versions keep increasing. After a step back, clients are late or refused until their clocks reach that timestamp. |
| Down by at most 1 s | It falls at half the rate of the timestamps. | A jump would reorder them, and a gap would refuse 10 ms of writes at each step of a slew. A lower lead takes this path. |
| Down by more | The skipped timestamps are refused. | A ramp after a night's suspension would last two nights. |
| Up by more | The repeated timestamps are used again. | Waiting would refuse all writes for as long as the step. |

The last rule is an assumption. After a step back by an hour, a new write and one that was delayed by that hour have the same bytes and arrival time.
Refusing both is an outage of an hour, or of a year after a wrong date. So P9 assumes that no request is delayed by as much as such a step.

### Changing it on all nodes at once

| Option | Result |
| --- | --- |
| One revision, effective some seconds later | A node that learns of it late gives a timestamp a second version. |
| Refuse the timestamps that a node might have accepted under the old epoch | Right, but an outage of 3 s for every 10 ms of slew |
| **Propose, then agree or cancel** | Chosen |

A proposal has a deadline. Every clock reply carries the schedule, and a node's bounds need a reply of the last 2 s from a majority. If a majority has stored the
proposal by its deadline, any node without it has no bounds 2 s later, and has accepted no timestamp more than 1 s beyond that. The epoch begins there.
Otherwise it is cancelled, and the next proposal gets twice as long. A node that knows only the proposal lets the timestamps that it concerns wait.

The first epoch has no proposal: it records what the nodes measure at that time.

### Whose wall clock

The first version followed the time servers' median. But the guarantees allow any wall clocks on servers, and the black-box fault test leaves most of them an hour
wrong. Every correct client would then have been refused.

| Option | Result |
| --- | --- |
| Keep the old epoch open beside the new one | After a suspension of two minutes, every write that is delayed by two minutes would be accepted for ever: K2 again. |
| Change only when a client needs it | The first statements after each suspension would fail, however long the cluster had been running again. |
| **Follow the servers unless clients contradict them** | Chosen |

Each poll carries the time of the latest timestamp that agreed with the epoch, and the latest that did not. They only select among offsets that the servers' own
clocks give: the measured one, the previous one and zero. The record keeps the servers' error, so that the offset still follows the slew.

A cold start with wall clocks that are far behind resumed from the ceilings, 1.2 s behind correct clients in `test_wall_clocks.py`, and refused them for good.
It now counts the outage by the machine's uptime.

## Checks

| Check | Result |
| --- | --- |
| The `driver` simulation, now with one rule for every clock: a higher timestamp wins. It steps all wall clocks and stops hardware clocks. | No misordered pair in 2,000 seeds, after the fix of [K420](bugs/K420-superseded-write-after-clock-stop.md), which it found |
| `ClockTest.VersionsFollowTimestampsUnderRandomFaults`: up to 24 nodes, with steps, restarts and nodes that miss the record | One of 700 seeds reported a pair 49 s apart across a step back of 63 s. That is the assumption above, and the checker's period was 7 s too long. |
| A client 20, 100 and 300 ms ahead sends 300 pairs of an insert and a delete through different nodes | No row remained, against 249 at 100 ms before. |
| Node.js with `Date.now() * 1000` beside a node that pauses | 0 of 238, against 4 of 240 |
| A backfill with the timestamp 1, or in milliseconds | All four writes were refused, and the rows stayed. |
| An attempt with a TTL of 2 s that is 4 s late | 0 of 12 rows returned. |

Recorded histories with stopped hardware clocks had shown misordered writes, wrong TTLs and a delayed `DROP` that took effect. Misordered writes with correct
timestamps no longer occur in the simulation, and TTLs no longer depend on the arrival. A `DROP` or `TRUNCATE` that a stop made seem new was cancelled, before this change too.
While most time servers have stopped, a client whose clock is behind by the lost time still seems timely, and can lose to an acknowledged write. That is the assumption
that hardware clocks do not stop.

## What it does not give

δ between two clients is the difference of their clocks. The plan bounded it by 1 s, but that holds only for a clock that is ahead. One that is 7 s behind
is accepted as late, so the bound is 8 s ([K295](bugs/K295-delete-of-lagging-client-is-undone.md)).

While the cluster time slews toward the wall clocks, the offset trails by up to 10 ms, and an epoch begins every 87 s. A shorter lead needs a smaller
threshold, or epochs with a slope.
