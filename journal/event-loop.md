# Event loop and transport

**Problem.** The budget is about 25 µs of CPU per write over three replicas. A system call on a socket costs about 9 µs
on the development VM and a wake-up about 30 µs, so both must be shared by many messages.

All figures are from a 32-core VM that other builds and tests kept at a load average of 25 to 200. Variants ran side by
side, so they are comparable with each other, but the latencies are not the product's.

## Decisions

- **epoll directly, not Boost.Asio.** Chosen by reasoning, not measured: the loop needs a flush phase at the end of each
  iteration (one `send` per connection, one lock and at most one wake-up per target loop), and a flag that lets other
  threads skip the wake-up while it runs. TLS uses OpenSSL's memory BIOs in the same phase.
- **A lazily set timerfd** instead of an `epoll_wait` timeout, which would program a timer for every sleep.
- **One connection per loop and peer, used in both directions.** Replies carry the TCP acknowledgements, and a message
  arrives on the loop that owns its shard.
- **A reset link is "unknown", not "down",** until the redial fails, so that resets fail no request.
- **The node never shuts down in place.** After the drain it calls `_Exit`, and after a lost disk `execv`. Orderly
  destruction would need every module to cancel its callbacks, a path that crashes would never exercise.

## Where the time goes

Three nodes, Zipf updates, closed loop with 1,024 requests in flight, first working build:

| Loops per node | Writes/s | Writes per CPU second | Context switches/s | Kernel share |
| --- | --- | --- | --- | --- |
| 1 | 117,000 | 47,100 | 7,600 | 22% |
| 4 | 131,000 | 29,800 | 32,400 | 34% |

At 600 writes/s a write cost about 900 µs of CPU and 15 context switches, twice the 440 µs that the measured parts had
predicted. A third of it is the context switch itself, and about 40% is in the log thread.

## Experiments

| Change | Result | Kept |
| --- | --- | --- |
| jemalloc with huge pages, default arenas | 35,000-36,800 against 35,100-36,900 writes per CPU second; idle RSS 82 MB against 34 | No |
| Two arenas | No clear change in CPU; RSS under load 388-455 MB against 460-547 | Yes |
| Two arenas and huge pages | Zipf 37,900-39,400 against 35,100-36,900; uniform 33,400-38,800 against 34,600-36,300; idle RSS 43 MB | Yes |
| A busy loop polls at most every 300 µs | No gain at saturation or at 20,000 writes/s | No |
| The same, every 1 ms | No gain at saturation; at 20,000 writes/s 12,500-13,400 against 9,200-10,100 writes per CPU second, for 1.0-1.4 ms more at p50 | No: latency is the main number |
| A scheduler slice of 100 or 500 µs (`sched_setattr`) | p50 3.1-3.6 against 3.2-3.7 ms; p99 within the noise; 3-14% more CPU | No |
| Ping only after two ticks of unanswered use | No measurable change on 300 idle nodes (median 0.60% against 0.58% of a core). The guess was wrong: clock polls caused the wake-ups. | Yes: fewer packets |

300 local nodes started in 3.4 s and idled at 33 MB RSS, before huge pages.

## At-most-once delivery

A coordinator answers `Unavailable` when every attempt was refused, which is wrong if a duplicate of an attempt is logged later. Either
the origins remember refusals, for an unbounded time and across restarts, or the transport never duplicates. The second holds already:

| Possible source | Why it does not duplicate |
| --- | --- |
| A reconnect, or both nodes dialling | A frame enters one connection, and is lost with it. Only frames that no connection has taken wait for the next. |
| TCP and up to three datagrams with the same bytes | `StreamMerger` delivers each offset of a connection once. |
| A datagram of an earlier connection or boot | Each connection has a new random key. |
| The relay through a neighbor | It forwards once and never retries. A status takes both paths on purpose; the simulation runs that code. |

`DeliversAtMostOnceDespiteResetsRestartsAndReplayedDatagrams` checks the first three on real sockets, and
`RelayDeliversEachRequestAtMostOnceWhileLinksFailAndReturn` the last. `planted_bugs.py` has a bug for each row, and each is caught.

## Draining

The first version refused every statement and closed each connection after its last response. gocql's source shows that
it retries nothing by default, that a `DOWN` event closes connections with requests in flight, and that it reconnects to
a node that it found down only on an `UP` event or after a minute. A quick restart produced no such event, so nodes now
announce their start through gossip. Connections close after 2 ms without traffic, and gocql is served meanwhile.

A rolling restart of 9 nodes, gocql 1.7.0 in a closed loop, failed requests of all requests:

| Workers | No WAN delay | Reference WAN |
| --- | --- | --- |
| 4 | 3 of 21,794 | 0 of 2,250 |
| 32 | 41 of 188,168 | 45 of 18,030 |
| 256 | 635 of 1,095,602 | 371 of 147,239 |
| 256 with a retry policy | 0 of 1,105,291 | 0 of 147,139 |

No way was found to make gocql stop using a connection without failing what is in flight. Holding back responses until
all workers wait only moves the race to the moment of release. For Java, a `REMOVED_NODE` event might close the pool
gracefully; it was not tried.

## Sanitizers

A three-node cluster under load, with link resets, a partition, a pause, a restart and a wiped disk, gave no ASan or
UBSan report. TSan gave 192, all with an access inside RocksDB or Abseil's `StrError`, which are not instrumented.
