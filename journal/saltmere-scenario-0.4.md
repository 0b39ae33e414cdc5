# The large-cluster scenario on release 0.4

[saltmere-scenario.md](saltmere-scenario.md) has the runs of release 0.6, with a new script. **Release 0.5 leaves out `bench.saltmere` and the `tidemark stop` that it needs.** The runs used a build between 0.4 and 0.5.

**The scenario ran to its end on 30 machines, and failed twice on 300.** It was not repeated after the [one fix](#handshake-livelock) that followed.

The nodes were AMD EPYC virtual machines of two cores, on the reference WAN, with TLS and authentication. Traffic passes through a
tunnel on those cores, which takes about twice the node's own CPU time at low rates. The hypervisor withheld up to a fifth, and
processors differ by up to a factor of two. Each figure is from one run.

## Steps

Every machine runs `python3 -m bench.saltmere ... node STEP` or `... client STEP`.

| Interval | Steps |
| --- | --- |
| Start | Nodes: `start_previous_release`. Clients: `wait_for_cluster`, `start_load`, `keep_steady` |
| Half upgrade | East: `upgrade_all`. West: `upgrade_half` |
| Rollback | Clients: `roll_back` |
| Upgrade | Each region in turn: `upgrade_all`. Clients: `finalize_upgrade`, `keep_steady`, `onboard_tenants` |
| Faults | Cut the power of nodes in east, then `start_processes`. One node in west: `wipe_disk`, `start_processes`. Cut europe off, and heal |
| End | Clients: `finish_load`, `measure_peak`, `measure_overload`, `verify_replicas`. All: `collect_results` |

The machines had no remote shell. The rollback is `upgrade roll --command 'tidemark stop ...'`, with a local loop that starts the other
binary after a clean exit. Release 0.3 has no `stop`, so **the upgrades do not use the roll**: each machine signals its own node, and a
region's restarts are spread over 15 s. That is faster than the roll would go.

The clients send Zipf updates to 4,000 tenants, and a tenth as many mixed requests at `LOCAL_QUORUM`. They retry on other nodes and
speculate after 100 ms, up to three attempts, with one timestamp.

## First run on 30 machines: a collapse

It offered the 66,000 writes/s of 300 machines, which was a mistake of sizing. The machines were full before any fault, with a median
write of 170 to 210 ms. Every write then outlasted the speculation delay, and the run made 88 million further attempts for 48
million writes. 5% of the writes failed, and onboarding timed out. Without speculation, the same machines took 60,000 uniform writes/s at a
median of 100 ms. **A speculation delay below the usual latency triples the load, and keeps it there.**

| Finding | Cause | Change |
| --- | --- | --- |
| Five nodes on 0.3 sent 22 to 60 MB/s, mostly to their neighbors on 0.4; other nodes sent 5 | A speculative attempt is late, so its coordinator searches for conflicts. It asks for 64 bytes of a key range. Release 0.3 ignores both limits, and sends up to 256 KiB. | `SearchPacer` allows each loop 1 MiB/s of such surplus. The second run's maximum was 3 MB/s, at a fifth of the load. |
| The roll restarted a node that already ran the target release | It had missed one status request, so it counted as down. | The roll asks a down node itself. |
| The rollback waited, because requests were failing | `--can-stop` includes that condition. | A rollback ignores it. |
| Eight reads of one key through one node returned an overwritten value | **Not established.** By its write ids it happened at about second 305, when half of that region ran 0.3, where a delayed attempt wins over later writes. | The load generator now dates wrong answers. |

Two local attempts to repeat the wrong answer on 0.4 alone found none: 240 s at about five times the capacity of nine nodes, and 200 s with jitter
and 140 pauses. The latter found none in a mixed cluster either, so it proves little.

## Second run on 30 machines

Commit `a46afa7`, at 13,900 writes/s. No answer was wrong, every record was read back, and `verify` agreed.

| Interval | Write p99 in ms, east / west / europe | Worst second, east / west | Failed writes outside europe | All nodes current after |
| --- | --- | --- | --- | --- |
| Steady on 0.3 | 138 / 147 / 142 | 180 / 203 | 0 | |
| Half upgrade | 464 / 320 / 234 | 778 / 500 | 0 | |
| Rollback | 269 / 261 / 171 | 463 / 750 | 0 | |
| Upgrade | 378 / 413 / 280 | 600 / 801 | 0 | |
| Steady on 0.4 | 128 / 135 / 222 | 164 / 178 | 0 | |
| 501 tenants create 25 tables each, in 30 s | 115 / 111 / 132 | 164 / 156 | 0 | |
| Three of east's ten nodes lose power | 674 / 735 / 698 | failed / 866 | 65 | |
| They restart | 276 / 236 / 204 | 416 / 291 | 0 | 6 s |
| A disk is erased | 238 / 272 / 163 | 263 / 533 | 0 | |
| It rebuilds | 166 / 202 / 140 | 226 / 284 | 0 | 7 s |
| Europe is cut off for 36 s | 107 / 120 / refused | 348 / 332 | 0 | |
| The partition heals | 212 / 243 / 1,565 | 375 / 586 | 0 | 4 s |

![Write p99 and rate in each second](images/saltmere-30.png)

The 65 writes lost their connections in the first second. That matches the chance of sending all three attempts to the three dead nodes:
3/10 × 2/9 × 1/8 of 6,300 writes/s, for an assumed 1.2 s until the resets. The clock's uncertainty doubled to 140 ms in that interval, which
slowed all regions.

The rollback stopped itself twice, each time because one restarted node's read p99 had doubled. It now [judges batches](upgrade-roll.md), and ignores
latency in a rollback.

## First run on 300 machines: a collapse during the upgrade

Commit `a47513e`, with 12 clients, 4,000 tenants and 69,000 writes/s. 3.3 million writes failed, which is 18%.

| Interval | Seconds | Write p50 in ms, east / west | Failed writes, all regions | Outcome |
| --- | --- | --- | --- | --- |
| Steady on 0.3 | 26 | 335 / 347 | 122,000, nearly all in the first 6 s | Three quarters of east and west briefly lost their clocks. |
| Half upgrade, 100 nodes in 15 s | 38 | 1,962 / 1,360 | 889,000 | Restarted nodes lacked a clock for up to 2 minutes. |
| Rollback | 84 | 1,258 / 602 | 1,012,000 | `tidemark stop` timed out on east's three time servers, which stopped the roll. |
| Upgrade | 76 | 1,061 / 963 | 834,000 | Finalization was refused: 15 nodes ran 0.3, and three did not answer. |

![Write p99 and rate in each second](images/saltmere-300-upgrade.png)

**The machines were saturated before the upgrade.** Of two cores, the median machine had 1.37 busy and 0.43 withheld by the hypervisor. The node
used 0.40, and sent 9,900 packets/s. The median write outlasted the speculation delay from the first seconds on. The cluster did not recover
under load, and the read-back had not finished 70 s after it.

### Wrong answers

Five clients printed their maximum of ten each; the total is unknown. Each read returned a successful write that a later acknowledged write had
replaced. These are not stale regional reads, because the load generator checks a `LOCAL_QUORUM` read only against the same node's acknowledgements.

| Region | First wrong answer of each client | A node that was rolled back to 0.3 first had a clock |
| --- | --- | --- |
| West | 17:40:40.1, 41.3 and 41.3 | Node 8 at 17:40:40, 35 s after its start |
| East | 17:40:58.0 twice | Node 1 between 17:40:53 and 58; node 175 at 17:40:57 |

Release 0.3 assigns a waiting write's version when the clock arrives. An attempt that the client abandoned after 20 s, and that had succeeded on another
node, then wins over all writes since.

A local run reproduces it. Nine unfinalized nodes took the same mixed workload at 750 requests/s, and eight ran 0.4. The ninth was cut off for 32 s, and
ran for only 8 ms after each pause of 300 ms.

| Release of the ninth node | Wrong answers in two runs |
| --- | --- |
| 0.3 | 206 and 109, of the same form, read through a node of 0.4, from 2 s after the heal |
| 0.4 | 0 and 0 |

That the named nodes executed those writes is **inferred**: no write was traced. The wrong answers on 30 machines fit the same cause.

## Second run on 300 machines: no recovery from a power loss

A new cluster of the same commit, without 0.3, under the same load. No answer was wrong, and all clients read their records back. **405,000 writes
failed outside europe**, which is 4%. `verify` was not run.

| Interval | Write p50 in ms, east / west / europe | p99 | Failed writes outside europe | Cores busy + withheld | Packets sent per node and second |
| --- | --- | --- | --- | --- | --- |
| Steady, 10 s | 69 / 71 / 88 | 90 / 106 / 107 | 0 | 0.71 + 0.02 | 1,500 |
| Onboarding, 31 s | 69 / 72 / 88 | 90 / 103 / 103 | 0 | 0.74 + 0.03 | 1,600 |
| Ten nodes of east lose power, 11 s | 390 / 265 / 184 | failed | 28,000 | 1.39 + 0.31 | 6,500 |
| They restart, 17 s | 201 / 231 / 161 | failed | 15,000 | 1.41 + 0.36 | 13,300 |
| A disk is erased, 2 s | 187 / 190 / 134 | 2,105 / 2,077 / 1,630 | 800 | 1.37 + 0.31 | 13,300 |
| It rebuilds, 13 s | 180 / 197 / 133 | 1,974 / failed / failed | 9,000 | 1.39 + 0.33 | 13,700 |
| Europe is cut off, 31 s | 164 / 165 / refused | failed | 204,000 | 1.36 + 0.24 | 9,600 |
| The partition heals, 35 s | 231 / 232 / 387 | failed | 146,000 | 1.40 + 0.33 | 8,100 |

![Write p99 and rate in each second](images/saltmere-300.png)

| Finding | Cause | State |
| --- | --- | --- |
| The ten nodes had non-voting replicas until 81 to 155 s after their restart, and the erased one for 93 s. Without europe, their shards had no quorum, and 11% of the writes failed. | [Handshake livelock](#handshake-livelock) | Changed, and measured only locally |
| 86 of east's 90 other nodes had no clock 2 s after the power loss, and 33 after 5 s. | The ten had east's lowest ids: its three time servers, and seven of the twelve relays below them. | Open |
| Replacing the time servers took 25 s, **against P14's 10 s**. | Candidates are taken in the order of ids, and the first four proposals named nodes that had lost power too. | Open |
| Packets rose ninefold, and stayed high until the load ended. | Latency passed the speculation delay: 10.6 million further attempts for 9.2 million successful updates. They go to random nodes, which forward them in small packets and search for conflicts. | Open. The shares of searches, hedges and redundant datagrams were not measured. |
| Onboarding did not finish. | Each `tenantgen` exited on a timeout or `Unavailable`. | Open |

### Handshake livelock

All nodes dial a restarted one, with a handshake timeout of 3 s, and redial within 0.4 s. It accepted 16 connections per loop iteration, oldest first.
Once that queue is 3 s long, it answers only connections that are already closed. In the second run, the ten restarted nodes were the ten most frequent
targets of handshake timeouts. The first run logged 25,000 in one minute, and 241 of the acceptors' 286 warnings were `Broken pipe`.

Locally, 450 TLS diallers with those timeouts tried for 20 s to reach a node that was offered 30,000 writes/s and paused for 80 ms at a time:

| Acceptor | Connected, if it runs for 50 ms between pauses | For 20 ms |
| --- | --- | --- |
| 16 per iteration, oldest first | 122, none after 3.7 s | 70 |
| All at once, skipping closed connections (on a busy machine) | 74: they share the CPU, and all time out | 64 |
| **16 per iteration, newest first, skipping closed connections** | All 450, in 13 s | 146, none after 7.1 s |

A node that is starved enough still makes no progress. The diallers' timeout and backoff are unchanged, because longer ones would delay every heal.

## Peak

Uniform updates in a closed loop, with 16 tenants per client and no retries, for 9 to 13 s.

| Nodes | Successful writes/s | Of linear, from the previous size | Per CPU second of the nodes | Cores used by the node, of two | Packets sent per node and second |
| --- | --- | --- | --- | --- | --- |
| 3 | 112,000 | | 28,100 | 1.33 | 1,100 |
| 30 | 826,000; 6% more were refused | 74% | 31,800 | 0.88 | 4,900 |
| 300 | 3,360,000 | 41% | About 16,000 | 0.69 | 3,500 |

At 300 nodes the clients' phases drifted 20 s apart. That row covers the 9 s in which east's four clients ran the closed loop while the others offered
up to 350,000 writes/s each; p99 was about 3 s. The cause of the doubled cost per write was not profiled.

From 3 to 30 nodes, their own cost per write does not grow. With 20 peers instead of 2 they send more and smaller packets, and the tunnel takes the CPU time.

Offered 1,050,000 writes/s, the 30 nodes completed 901,000. In the first run, offered 1,580,000, they completed 789,000 and kept their clocks,
but the median success took 4 s. The clients could not send three times the peak.
