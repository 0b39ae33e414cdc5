# Catalog agreement: how few round trips a raced CREATE needs

## Problem

`CREATE TABLE` must have a p99 of at most 300 ms on the reference WAN while three nodes in three regions race for each
name. Europe is 80 ms from its nearest neighbor. Paxos needs prepare and accept, and the decided descriptor must then be
published as a row, because reads and listings use rows. The keyspace must be checked too.

## Options

Only the chosen one was built. The others' figures are arithmetic on the round trips, not measurements.

| Option | From Europe | Problem |
| --- | --- | --- |
| Entry node proposes: strong read, prepare, accept, publish | 4 x 80 = 320 ms | Over the target before any race |
| The same with a local read first | 3 x 80 = 240 ms | Three proposers preempt each other; one retry adds 160 ms or more |
| Forward the statement to one replica, which serializes | 80 + 3 x 60 = 260 ms | Unsafe: see below |
| **Forward a compare-and-set to one replica, which coalesces** | 260 ms alone, 220 ms when it joins a proposal from the east | Chosen |
| Skip prepare with a ballot reserved for that replica | 200 ms | After a disk loss it could propose two values at that ballot |
| Answer before publishing | 200 ms | Every strong read and listing would have to ask the acceptors as well |
| One register per keyspace, as a log of batches | Up to 2 x 180 + 80 = 440 ms | A tenant's concurrent creates wait for each other |

My first plan was to forward whole statements. It fails on a late copy: `DROP TABLE IF EXISTS` goes to a paused replica,
fails over, finds nothing and returns; the client creates the table; the paused replica resumes and drops it. A no-op
leaves no trace by which to recognize the duplicate. A compare-and-set on a revision has no such case, and it keeps all
schema logic on the entry node.

The loser of a race must not answer from a stale record. A strong read after losing would add 80 ms, so the entry node
starts it together with the proposal and uses the later of the two records.

## An acceptor without state or locks

Local reads and writes are asynchronous, so a textbook check-then-write acceptor needs a queue per name, and snapshot
imports would bypass it. Ballots are cell versions, so a write can only raise them. The acceptor therefore writes first
and answers with what it reads afterwards. An accept below the promise is stored but is no vote, which is safe because a
promise may report any value that was proposed.

## DROP KEYSPACE against CREATE TABLE

- Checking the keyspace after the create costs a fourth round trip, and a reader can see the table in between.
- Letting acceptors refuse tables of a dropping keyspace blocks the name for good: a later proposer must adopt a value
  that one acceptor holds and the other two refuse.
- Chosen: the prepare reply reports the keyspace's revision, and the drop records its revision on the acceptors before
  it lists their names. One side sees the other. It costs no round trip, and `DROP TYPE` reuses it.

The drop must write a new revision even for a name that looks absent. Otherwise a value that one acceptor holds could
still be completed later.

## Abandoned work

A value that one acceptor holds takes effect whenever the next proposer finds it. A `DROP TABLE` that timed out could
thus run weeks later, on an unrelated `ALTER`. A periodic scan for such values costs time per table, for ever. Instead
each acceptor follows what it accepted with a timer until it is published and finished, and scans once after a boot.

## An exact table quota

Release 0.2 counted on the proposing replica. In a failover two replicas counted separately, and a value that a crashed
proposer had left on one acceptor was counted by nobody. The audit assumed that an exact count would serialize all creates of a
keyspace. It does not. Only the last option was built; the others were rejected on paper.

| Option | Problem |
| --- | --- |
| Each acceptor reports its count in the prepare reply | Wrong. Three creates on the quorums {1,2}, {2,3} and {3,1} can each see only one of the other two. |
| Prepare, then list a quorum, then accept | Exact, but 320 ms from Europe, and a scan of the keyspace per create. |
| The same only near the limit | A create that skipped the listing can be missed by one that made it. A fix needs a flag on the acceptors, which is the last option without its reset. |
| An owner of the count in the keyspace's descriptor | A failover costs four round trips and invalidates every cache of the keyspace. |
| **A count epoch, taken with one listing as a ballot is taken with a prepare** | Chosen. The listing runs beside the first prepare and lasts 10 s, so no create waits for it unless another replica has taken an epoch. |

A create is accepted only if its prepare saw no later epoch, so its promise preceded every later listing on a common acceptor.
The validator with the highest epoch therefore counts all winners. A name counts while its promised revision is above the
published one. A promise that was abandoned would hold a share for ever, so a validator at the limit settles such names, and the
entry node retries. The older counter stays in front: it refuses the plain excess before it leaves rows on the acceptors.

The simulation now races four creates for a quota of two. A planted bug that skips the validation must fail it.

## What the simulation found

In 10 of the first 103 seeds a write was acknowledged after `DROP TABLE IF EXISTS` had returned. The table's keyspace was
being dropped, so the statement reported "nothing to do" although the table had no fence yet. It now drops such a table
itself. All 98 unit tests had passed with that bug. After the fix 2,000 seeds passed, and the checker caught each of six
planted bugs within 400 seeds.

## Result

The unit test's model gives 270 ms of virtual time as an upper bound for a raced create. On nine real processes, 500 tenants
x 25 tables x 3 racers, with other work on the machine:

| Load average (32 cores) | Duration | CREATE p50 | CREATE p99 |
| --- | --- | --- | --- |
| 32, no other writes, no authentication | 9.3 s | 240 ms | 274 ms |
| 21 to 40, with 3,000 writes/s | 10.7, 9.0 s | 268, 235 ms | 342, 353 ms |
| 88 to 164, with 3,000 writes/s | 10.6, 10.9, 10.0 s | 271, 273, 257 ms | 331, 357, 309 ms |
| 48 to 82, the same | 9.2, 9.7, 9.8 s | 240, 248, 253 ms | 300, 293, 319 ms |
| 37 to 107, the same | 10.0, 9.3, 11.4 s | 252, 233, 291 ms | 327, 306, 358 ms |

I suspected the catalog's CPU time. In a profile of a proposing node the Paxos service took 3.4% of the samples and row
reads 8%; system calls took 44%. Writes without any onboarding had a p99 of 88 to 206 ms in the same sessions,
against a floor of 80 ms, so the machine could explain a tail of that size. That is not proven: the 300 ms target was met
in only two of these twelve runs, and the other writes' p50 was 5 to 22 ms higher during onboarding than just before it.
If a quiet machine also misses, the next step is to answer before publishing, which saves 60 ms and two syncs.

From Europe, `ALTER TABLE` took 0.42 s, `TRUNCATE` and `DROP TABLE` 0.8 s. `DROP KEYSPACE` took 1.7 s for 25 tables, 4.0 s
for 100 and 47 s for 2,000 at 32 tables at a time. It is bound by round trips, so I doubled that number. I did not go
higher, because each table puts 256 fence writes in flight in front of other tenants' requests.

## On an idle machine

`make bench-onboarding` at `a0ed4d5`, 32 cores, 134 s of steal time in 151 s. A timeout of 150 s ended the command after these
three runs, before those with drivers and kills had reported.

| Duration | CREATE p50 / p99, ms | Other writes before, p50 / p99 | During onboarding | Rise of p99 |
| --- | --- | --- | --- | --- |
| 8.18 s | 219 / 237 | 62.1 / 82.7 | 63.6 / 86.5 | 4.6% |
| 8.24 s | 220 / 242 | 62.0 / 82.7 | 64.3 / 87.8 | 6.2% |
| 8.55 s | 228 / 254 | 62.8 / 85.5 | 68.1 / 95.0 | 11.1% |

So the 300 ms target is met without answering before publishing. The 5% target is missed in two of three runs. The runs share
one cluster, and each is slower than the last; whether the added tables or steal time cause that was not determined.

`make bench-tables` created 100,000 tables in 37 s (CREATE p50 250 ms, p99 281 ms, 1,000 tenants at a time). A timeout ended it
after 87 s, before it had measured the large cluster, so it gave no comparison.

## Onboarding and other writes, in release 0.3

The rise of other writes' p99 is still 6.5 to 9.8% (`820c232`, 54 s of steal time in 127 s), against a target of 5%, which is 4.1 ms.

The storm costs each of nine nodes about 5 s of processor time. The profile is flat: system calls take 43%, half of them sends;
the log thread 8%; row reads 8%; compiling and running statements 6%; editing descriptors 3%. The lifecycle journal syncs only before a flush,
so it is not involved.

My guess was that the 500 tenants move in waves, each of which blocks the loops for milliseconds. So schema changes were started 1 ms apart
on each loop (`debddcb`). On three nodes that share an 8-core VM, alternately:

| Schema changes | CREATE p99, ms | Rise of other writes' p50, ms | Rise of their p99, ms |
| --- | --- | --- | --- |
| As they arrive | 245, 246, 240, 245 | 2.2, 1.4, 1.8, 2.8 | 5.6, 3.6, 4.9, 6.7 |
| 1 ms apart | 258, 251, 263, 267 | 4.6, 3.6, 5.6, 6.5 | 10.2, 7.2, 9.7, 11.5 |

It was worse, presumably because a wave shares its system calls and syncs, and it was removed. It was not tried on nine nodes. What remains
is probably queueing behind the storm's own work: a table costs each replica two acceptor writes, a published row and three inserts, and a
live write that finds a sync in progress waits for it twice. That was not traced. Fewer syncs per create, by answering before publishing,
is the next thing to try.

With three nodes on that VM, 100,000 tables changed no median by more than 1%. An earlier
run gave write p99 84.2, 85.5 and 85.0 ms against 84.2, 84.2 and 84.5.

## Measurements of release 0.3

`make bench-onboarding`: 500 tenants create 25 tables each on nine nodes with two event loops, the reference WAN and authentication,
on one 32-core AMD EPYC virtual machine with one disk. Every name is sent through all three regions at once, and each client then
inserts a row. Afterwards every table has one definition and all three rows, and `verify` passes. Each cell lists three runs, and
latencies are in milliseconds. In the rows marked "overloaded", other work raised the load average above 100, which inflates every tail.

| Variant | Duration, s | CREATE p50 | CREATE p99 | p99 of 3,000 other writes/s, before | During |
| --- | --- | --- | --- | --- | --- |
| Undisturbed | 8.4, 8.2, 8.2 | 225, 220, 218 | 246, 244, 246 | 83.2, 82.7, 82.7 | 91.4, 88.1, 88.1 |
| Three waves of 500, while the Python, Go and Java drivers connect, create and write at their defaults; overloaded | 29, 31, 33 | 251, 268, 279 | 307, 365, 384 | 100, 122, 93 | 115, 138, 162 |
| Nodes killed in turn; overloaded | 13.4, 13.4, 13.2 | 261, 274, 279 | 788, 606, 612 | 104, 99, 119 | 168, 177, 170 |

The targets of 15 s and 300 ms are met, and no driver timed out. The target of at most 5% on the other writes' p99 is missed: it rose by
9.8%, 6.5% and 6.5%.

`make bench-tables ARGUMENTS="--nodes 3"`: two clusters of three nodes, so that every node holds every table, measured alternately
three times on an otherwise idle 8-core virtual machine. Tables have 10 columns and hold data, and 3,000 writes/s spread evenly over
all of them. The medians differ by at most 1%; the target is 10%.

| | 100 tables | 100,000 tables in 4,000 keyspaces |
| --- | --- | --- |
| CREATE p50, ms | 219, 221, 218 | 221, 220, 220 |
| CREATE p99, ms | 234, 232, 229 | 233, 230, 238 |
| Write p99, ms | 88.6, 87.0, 86.8 | 86.5, 89.1, 87.0 |
| A tenant's connect time with the Python driver, ms | 261, 265, 256 | 263, 262, 260 |
| Restart after SIGKILL, s (target 5) | 2.2, 2.3, 2.2 | 2.2, 2.3, 2.3 |
| Anonymous memory after a restart, MiB, one run | 19 | 144 |
| The same after the node has read every table | 20 | 191: 1.8 KB per table (target 2) |

## Steps of each statement in release 0.4

To enforce the table quota, the proposer also takes a *count epoch* on two acceptors, which list every name that they
have heard of. A create proceeds only if its prepare met no later epoch.

| Statement | Steps |
| --- | --- |
| `DROP TABLE` | State `DROPPING`; a *fence* for the store in all 256 shards; state `ABSENT` |
| `TRUNCATE` | State `TRUNCATING`, still visible; the fence; `LIVE` with the next generation |
| `DROP KEYSPACE` | State `DROPPING`; drop every table; `ABSENT` |
| `ALTER TABLE`, `ALTER ROLE`, `DROP ROLE`, `REVOKE` | The change; a *revision floor* in all shards |
| `ALTER TYPE ADD` | Mark the field as pending; validate every table and type with it; add or discard it; the floor |
| `DROP TYPE` | Mark the type; check every table; remove the type or the mark |

Fences and floors need two replicas of every shard. Each prepare for a table reports its keyspace's revision, so a table
statement that races with a keyspace or type statement either sees it or is seen by it. If the coordinator of a drop, truncation
or field addition fails, the next statement on the name finishes the work, or a replica does after 3 to 12 s.

Fences, and the floors of dropped tables, are removed after a few minutes, once all replicas have caught up and no restore is running.

## The protocol as built

### Agreement

Each name is a register with numbered revisions, and each revision is one instance of single-decree Paxos.

The coordinator edits the descriptor and asks the shard's replica in the first region, or else the next, to propose it. That replica
runs prepare and accept, and publishes the result as a replicated row. A coordinator whose value lost edits the winner's and tries again.
List the most central region first in the configuration: a change costs one round trip to it, and three from there to its nearest neighbor.

### Statements with several steps

`DROP TABLE` and `TRUNCATE` mark the descriptor, write a *fence* for the store to all 256 shards, and then finish the
descriptor. Other changes of a table, type or role that requests must not miss write a *revision floor* instead. Fences
and floors need two replicas of every shard. If the coordinator of a drop, truncation or field addition fails, the next
statement on the name finishes [the steps](catalog-agreement.md), or a replica does after 3 to 12 s.
