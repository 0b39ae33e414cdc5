# Ordering writes by their start

Release 0.3 assigned a version when a node executed a write. Any delay before that, in the client, the network, a socket
buffer, a queue or a read, made an old write newer than the delete that followed it. With stock drivers and speculative
execution, deleted rows came back without any error. All figures below are from a 32-core machine at a load average of 30 to 170.

The sections up to [the second design](#the-second-design) describe the first one, and its figures.

## Two executions that a node cannot tell apart

A request arrives whose timestamp is X older than the connection's calibration predicts. Another client's write to the same
cell was acknowledged X/2 ago.

1. The request was delayed by X. P9 requires that it loses.
2. The client's clock stepped back by X, and the request is new. P6 requires that it wins if it is acknowledged.

The bytes and their arrival times are the same. For X above δ, the only answer that is right in both is "stored with the old
version, outcome unknown". So "no error without a fault" cannot hold for every client: one that stalls for X between stamping
and sending produces execution 1. The design minimizes how often that answer is needed.

## Options

| Option | Result |
| --- | --- |
| The timestamp is the version | Breaks P6 with a wrong clock. |
| Calibrate, and backdate every request | A backward step below the refusal age silently loses acknowledged writes. |
| Refuse every request older than δ | A Python burst has ages of 100 to 900 ms without any fault, because its sender thread waits for the interpreter lock. |
| Bounce the request with `Unprepared` to get a new timestamp | Not built: Python resends the old timestamp. |
| Share the calibration by client address | Not built: containers and tests have several clocks behind one address, and one would vouch for another. |
| **Backdate, and acknowledge on evidence** | Chosen. The evidence is the absence of a conflict, or a later timely request. |

The conflict search uses a strong read and the scrub's export, because reads return no tombstones. Release 0.3 serves both, so
no new format is needed. It runs beside the write: every write that was acknowledged before the arrival is visible to it.

Requests up to 50 ms old count as new. A smaller limit would shrink δ, but each client stall above it is a candidate for an
error on a hot key, and stalls of 5 to 20 ms are normal for Python threads. 50 ms is below the shortest write on the reference
WAN. Delay inside a node does not need that margin: the kernel's receive time, and the last timestamp of the same read, bound it.

A new connection assumes that the client's clock equals the node's wall clock, unless its first request would then precede it.
A client whose clock is constantly 0.3 s behind pays for that: its overwrites fail for the first second or two of each connection,
3,000 of 3,000 in a burst. Trusting the first request instead ended those errors, but failover and speculation go to exactly the
connections that have carried no request: 11 to 13 of 40 deleted rows came back without an error. Errors are the lesser harm.
Trusting a queued burst before any timely request also failed: it acknowledged and lost that client's writes.

## Bursts on one key

8,000 asynchronous Python inserts of one key conflict with each other, and the last ones are never followed by a timely request.

| Rule for trusting a queue | Errors per burst | Simulation |
| --- | --- | --- |
| The age grows gradually | 0 to 417: real ages jump by 60 to 480 ms between timestamps that are 1 ms apart | |
| The requests continue the timestamps of a timely one, and arrive together | Usually 0; about 1,900 per connection if its first request was already late | 7 of 246 seeds broke P6: a step hid in an idle gap before two pipelined requests |
| The same, but only after 24 dense timestamps | 0 in 10 bursts | Clean |

What remains: a burst on one key fails in part if a connection's very first request is late, as in 1 of 6 runs.
24 synchronous Python processes on two cores, writing two columns of 20 keys, got 44 `WriteTimeout` in 50,503
writes at a load average of 170. Six processes of 32 threads got none in 193,431, because another thread confirms the delay.
Python's retries after `Overloaded` keep their timestamps, and on one hot key also end in such errors.

## Faults that the tests found in this design

| Found by | Fault | Fix |
| --- | --- | --- |
| Black-box test | One timestamp years in the past was ordered before the table's creation, discarded, and acknowledged once the next request was timely. | The age limit also applies to discarded writes. |
| Audit | A held `GRANT` undid a later `REVOKE`, and a backdated version shortened a TTL. | The age limit of `TRUNCATE` applies to all schema statements, and the age is added to the TTL. |
| Black-box test | A write that started between a `DROP` and the next `CREATE` was discarded and acknowledged. | The descriptor says whether a truncation began the generation; otherwise the write fails. |
| Black-box test | A held heartbeat has no timestamp. Its version lifted those of the held writes behind it. | Requests without a timestamp do not raise the connection's floor. |
| Black-box test | A concurrent write hid the conflict in one cell, while a read had seen the older value beside the late write's other cell. | With several cells, every higher version conflicts. |
| Simulation, 1 of 1,500 seeds | The cluster time stood still while the time servers restarted, so a version that was backdated across that gap was too low. | Such a write needs the conflict search. |
| Simulation, 1 of 6,000 seeds | The time jumped to the stored ceilings, so the version was too high. | The bounds from before the gap cap it. Without any, the write is refused. |

The simulation also showed two further pairs of indistinguishable executions, which its checker now excludes. A clock that
steps back and returns while a write waits looks like a delay that ended (2 of 500 seeds), so simulated forward steps are at least
a minute. And a write from a stepped clock that has no conflict keeps its early version, so it loses to another client's delayed
write that arrives afterwards (1 of 500). Giving it the arrival version instead would break P9 if it was the delayed one.

## TRUNCATE

A descriptor already recorded a lower bound on the time at which its generation began, after the fence. A write with a lower
version is discarded, and so is one with a part that was committed to the old generation. Every write that starts after the new
generation is visible has a higher version, so `TRUNCATE` needs no commit wait.

## Versions in the future

A reader cannot be shown a version before its lower bound has passed it, or a later delete could get a lower one. Holding
reads would cost a hot key 30 ms per local read. Instead followers hold the entry for that time, and reads wait only for
entries that arrived another way. A coordinator also withholds versions for up to 0.7 s while its bounds are unusually wide.

## A million pairs

`make write-pairs-test`: six nodes on the reference WAN. The errors are timeouts, lost connections and refusals under the faults.

| Driver | Settings | Pairs | Faults | Resends | Errors | Undone | Stamped within δ | Of those, undone |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| python | defaults | 125000 | 181 | 1876 | 660 | 0 | 0 | 0 |
| python | retries | 125000 | 166 | 49519 | 1924 | 0 | 0 | 0 |
| go | defaults | 125000 | 139 | 0 | 2898 | 0 | 166 | 26 |
| go | retries | 125000 | 89 | 21762 | 0 | 0 | 1928 | 269 |
| java | defaults | 125000 | 122 | 395 | 2727 | 0 | 184 | 0 |
| java | retries | 125000 | 94 | 7419 | 385 | 0 | 478 | 15 |
| node | defaults | 125000 | 121 | 697 | 2061 | 0 | 378 | 14 |
| node | retries | 125000 | 96 | 22072 | 0 | 0 | 1293 | 26 |

No pair was undone by an attempt that was stamped more than 46 ms before the second write. The others are attempts that their
driver stamped, or gave up on, just before the application went on. Python keeps its timestamp and has none.

With `--no-faults`, a million pairs had no error. 15 of gocql's pairs were undone by a speculative attempt that it stamped at
most 4 ms before the second write.

## Code and tests in release 0.4

| File under `src/` | Job |
| --- | --- |
| `net/receive_clock.cc` | The kernel's arrival time |
| `clock/client_clock.cc`, `clock/backlog_detector.cc` | Calibration |
| `cql/session/request_stamper.cc` | The versions of one connection |
| `coordination/node_database.cc`, `coordination/conflict_search.cc`, `model/write_conflict.cc` | The answer to a late write |

```sh
make write-pairs-test                         # a million pairs of writes under pauses, partitions and delays
make write-pairs-test ARGUMENTS=--no-faults   # fails on any error
```

The Python, Go, Java and Node.js drivers, at their defaults and with retries and speculation, write each key and then delete
or overwrite it. A relay records every attempt's timestamp. The report counts the pairs that were undone, and separately those
with an attempt stamped within δ of the second write.

A second million, after the fixes above:

| Driver | Settings | Pairs | Faults | Resends | Errors | Undone | Stamped within δ | Of those, undone |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| python | defaults | 125000 | 176 | 1723 | 458 | 0 | 0 | 0 |
| python | retries | 125000 | 148 | 48894 | 1722 | 0 | 0 | 0 |
| go | defaults | 125000 | 125 | 0 | 2994 | 0 | 148 | 3 |
| go | retries | 125000 | 96 | 23126 | 0 | 0 | 2027 | 206 |
| java | defaults | 125000 | 117 | 551 | 2302 | 0 | 180 | 0 |
| java | retries | 125000 | 94 | 8931 | 128 | 0 | 584 | 30 |
| node | defaults | 125000 | 115 | 735 | 1906 | 0 | 290 | 0 |
| node | retries | 125000 | 102 | 18871 | 1 | 0 | 1254 | 50 |

## The second design

Longer runs broke the first design in two ways. Both of the first guesses were wrong.

| Failure | Guess | Cause, from traces |
| --- | --- | --- |
| 6 driver seeds: an acknowledged write of a stepped clock lost. Two were traced. | The burst rule | The recalibration took its offset from one request, a resend that was 550 ms old. After the next step, another resend from before that step looked timely and fresh, and confirmed the write. |
| 3 to 6 of a million pairs undone by 110 to 122 ms, all of Python with speculation | A connection on which every request is late | After a reconnection, the first request was a speculative attempt that was older than the connection, which counted as proof of a wrong clock. A connection of 15 ms was calibrated 100.7 ms off. Replacing the recalibration alone left 7 in two million. |

| Part | First design | Now |
| --- | --- | --- |
| Calibration | A moving window, a run of late requests, a slow mode | The minimum over 15 windows, extrapolated at a measured rate of loss |
| After a quick recalibration | Any timely request confirms a delay | None does for 12 more windows |
| Evidence | A flag that all late requests share | An upper bound on each request's start, which later requests lower |
| Late write | Logged beside its search | Logged after it, so a refusal has no effect. It costs a second round trip. |
| Conflict | Final; any other element of a collection; any higher version if the write has several cells | Searched again for a second; sets and maps commute; a write that later ones cover entirely succeeds without being logged |
| First request older than its connection | The clock is wrong | Late, if older by at most 6.5 s. A limit on its age instead failed 1 of 2,500 seeds with reconnections. |
| Reference of a new connection | The lower of wall clock and cluster time, plus 200 ppm of the idle time | One that agrees with the request, or else the one that makes it older; read at the request |

### Three failures in 28,000 further seeds

They reproduce at 4a8441b. In each, the second write was acknowledged with too early a version. The checker is unchanged.

| Seed | Cause | Fix |
| --- | --- | --- |
| 180007448 | A node booted with its wall clock 177 ms ahead and no cluster time. A correct client seemed behind, and the search admitted its backdated write while a resend of the first write was not yet visible. | Until a request is timely, each one is compared with both references again. |
| 180011478 | The cluster time was 530 ms ahead, and a connection's first request was a resend. It agreed with neither reference, so the one with the greater age was kept, with the same result. | The same. While both references are possible, no search admits a write. |
| 175000272 | After a forward step, the offset came from a resend that was 377 ms old. The clock stepped back, and another such resend confirmed a new write as delayed. | A forward step makes the offset provisional, as a quick recalibration does. |

Seed 192502127 failed before and after these fixes. A node with a stepped wall clock and no cluster time took a first request's delay of
4.2 s for the client's clock error. The cluster time now replaces that offset once it is known. The requests until then keep the error.

A client that is behind every reference can still lose to an earlier write in flight until it is recalibrated. Only refusing every late
write without a timely successor would prevent that.

### Options that were not built

| Option | Why not |
| --- | --- |
| Give a checked late write its arrival version, so that `WRITETIME` follows acknowledgements across cells | The search cannot see a delete that is still in flight, and the late write would beat it. That needs one fault. The early version needs a step and another client's delay. |
| Translate synchronized clients by one constant | P6 needs the constant to exceed every node's upper bound plus the delay, so every acknowledgement would wait 10 ms longer on the reference WAN, and 40 ms in a partition. |
| Never adopt an offset of under a second | Such a client would pay a search for every write and get errors for ever. |
| Make the driver send a fresh timestamp | Python keeps the timestamp after `Unprepared` and after an error, and its heartbeats have none. |
| No rule for bursts | In one of three traced Python bursts, the last requests of two connections were 100 and 120 ms old and those of the third 8 ms. They would all have been refused. |

### What stays impossible

"No refusal without a fault" conflicts with P6 and P9 in two pairs of executions with the same bytes and arrival times.

1. A client stalls for X between stamping and sending, and then sends nothing; or its clock stepped back by X.
2. A connection's first request is a resend of age X; or the client's clock is X behind.

If a conflicting write lies within X, the node refuses. The second case is the price of the fix above: a client whose clock is 0.05 to
6.5 s behind can now be refused on a connection's first three windows even if it sends at once. The driver scenario therefore counts
such a clock as a fault, and draws it far more often.

The burst rule is the one inference that is not a proof. It fails if a step equals a pause before a burst to within 10 ms, or
30 ms between two bursts. With 10 ms for both, 3 of 21 bursts on one row had errors on a loaded machine, and the traced one had a
gap of 16 ms. With 30 ms, none of 40 had.

### Pairs that are undone within δ

Nearly all are gocql's. It stamps each attempt anew, and sends further attempts to other regions. Of 23 such pairs, 4 had a version
41 to 43 ms after the attempt's timestamp and 16 one 71 to 72 ms after it, against 31 ms for a healthy node of the client's
region. That is the clock's uncertainty on those nodes, not the calibration.

An application can give all attempts of a call one timestamp (`make write-pairs-test ARGUMENTS="--modes one_timestamp"`). Java and
Node.js then had none of 60,000 pairs undone. gocql's connections to other regions carry only third attempts, all 200 ms old,
so the first guess above turned out to be a real fault too:

| Rule for adopting an age of up to 1.2 s | gocql's pairs undone, all outside δ |
| --- | --- |
| As any other | 111 of 60,000 |
| Only after late writes, whose count restarts if the search finds a timely attempt of the same write | 87 of 60,000 |
| Any attempt of the same write renews the calibration, if the request is among the connection's least delayed | 0 of 120,000 |

The last condition lets a client that is behind and speculates be recalibrated by its first attempts.

### Refusals without faults

`PYTHONPATH=tests build/venv/bin/python -m fault.write_pairs.busy_clients --seconds 20 [--wan reference]`, one run each at a load
average of 30 to 100. The clients share two cores.

| Python clients | Refused, no WAN delay | Reference WAN |
| --- | --- | --- |
| 24 processes, 20 keys (first design: 44 of 50,503) | 0 of 35,806 | 0 of 6,831 |
| 6 processes of 32 threads, 20 keys | 0 of 133,146 | 0 of 39,988 |
| 3 processes, bursts of 3,000, 20 keys | 0 of 288,000 | 0 of 324,000 |
| 24 threads, logged batches of 1 MB over 1,000 keys | 0 of 1,772 | 11 of 2,075, beside 934 `Overloaded` |

### The known faults of release 0.3

All 24 cases of these tests fail with `TIDEMARK_BINARY=build/releases/0.3/tidemark`, one of them only because 0.3 cannot inject its fault.

| Fault | Test |
| --- | --- |
| Speculation past a paused node | `test_first_attempt_at_paused_node_loses_to_delete` |
| A request waits in a cut-off node | `test_write_that_waits_for_the_clock_loses_to_delete` |
| A request is held in the network | `test_write_held_in_the_network_loses_to_delete` |
| A visible version lies in the future | `test_delete_after_read_wins_while_the_clock_is_uncertain` |
| A resend after a lost connection | `test_resend_after_lost_connection_loses_to_delete` |
| A repetition after `TRUNCATE` | `test_partly_visible_update_does_not_return_after_truncate` |
| Pipelined writes | `test_pipelined_writes_are_ordered_as_sent` |
| A batch races with `DROP` | `test_logged_batch_that_a_read_returned_is_not_refused_after_drop` |
| A stale `LOCAL_QUORUM` read | `test_local_quorum_read_sees_write_that_neighbor_acknowledged` |
| A stale list update | `test_list_update_sees_write_of_other_region` |
| A stale schema | `test_change_reaches_a_node_whose_catalog_replica_restarted` |
| Dropped schema events | `test_driver_learns_of_every_table_of_a_burst` |
| Routing to an added node | `test_running_drivers_route_to_added_nodes` |

## The third design

Both earlier designs guessed whether a timestamp was old because of a delay or a wrong clock, and acknowledged on the guess. Each
rule had a counterexample (K1 to K4, K59, K60). Release 0.5 separates the two promises:

- P9 rests on the version, which is the timestamp plus a constant that all nodes share.
- P6 rests on the arrival alone. Either the version is above the upper bound at the arrival, or a search shows that no write in
  between conflicts. A wrong estimate of the client's clock can cost a refusal, but no longer an acknowledged write.

The windows, the loss rate, the burst detector, the recognition of speculation and the evidence of later requests are deleted.

| Option | Result |
| --- | --- |
| Each node's own half uncertainty as the lead | Regions differ by 10 ms, and a slow node by far more (K59). |
| One lead of 100 ms for every cluster | Simplest, but doubles the wait on one machine. |
| A lead of a few milliseconds without a WAN | Not built: stalls of 5 to 20 ms are normal, and each could refuse a write to a hot key. |
| **50, 100 or 150 ms, as the median of the time servers' proposals** | Chosen. Requests of up to 50 ms need no search, as before. |
| Keep the evidence of a later timely request | Its bytes are those of a clock that steps back and returns (K4). |

The `driver` scenario, with short forward steps restored, rejected these parts of the first implementation:

| Part | Failure | Now |
| --- | --- | --- |
| Ignore requests before the node's first synchronization | The first measured request of a wrong clock was a held one. | The first one is measured later. |
| Date a clock that stands still by arrival | Two close timestamps, of which the second is held for seconds, look the same. | Such a clock is refused. |
| Follow every decrease of the wall offset, because a low version is checked | The search cannot see an earlier attempt in flight, which then wins. | Only jumps of the cluster time are followed. |
| Cap the version of a request that waited across such a jump | The same, in seed 5003. | It is refused. |
| Leave the older reference only after a second | The same, in seed 9146. | The first timely request decides. |
| Keep the last wall offset of a silent server | One node missed a jump, in seed 4815. | Only replies within a lease count. |

A late write keeps the version of its timestamp. The write of a client that is behind can therefore still lose to an unacknowledged
one that started up to that lag earlier, and the audit keeps its allowance for the versions of erratic clocks.
