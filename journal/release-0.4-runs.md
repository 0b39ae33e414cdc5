# Runs of release 0.4

All machines were otherwise idle AMD EPYC virtual machines. [The figures](release-0.4-and-0.5-figures.md) have the summary.
The sections are in the order of the runs; [the last two](#later-benchmarks) describe the release.

## Thirty machines

Two cores each, reference WAN, TLS; [separate-machines.md](separate-machines.md) has the procedure. One run of each.

At `c5d2378`, gocql sent 200 writes/s per node and as many `LOCAL_QUORUM` reads, while one node in east had a fault. Of 1.6 million
requests, none failed and none was stale. The table has the typical one-second write p99 in ms.

| Fault | East | West / europe | East's worst seconds |
| --- | --- | --- | --- |
| None | 74 | 76 / 97 | |
| Disk at 20 IOPS | 92 to 97 | 158 / 158 | |
| CPU starvation | 85 | | 174 |
| 50 ms of jitter | 165; other coordinators 77 to 86 | 122 / 137 | |
| WAN links cut | 80 | | 279 first, 199 after the heal |
| Pause | 190 | 155 / 155 | 584 first, 425 after the resume |
| Power loss | 90 | 154 / 160 | 570 first, 198 at the restart |

Reads in east took 190 ms with their home replica down, and 290 ms with it paused.

| Further event | Result |
| --- | --- |
| Six time servers of east fail, 11 s apart | No failed request |
| Four time servers are paused at once | Three were replaced in 8.7 s and the fourth in 15 s, which misses P14. The replacer was changed, and this run was not repeated. |
| 720,000 and 1,440,000 writes/s offered | 713,000 and 1,060,000 succeeded. The rest got `Overloaded`, and no node lost its clock. |
| All 30 lose power | Healthy about 3 s after the start |
| Europe is cut off for 10 minutes at 60,000 writes/s of 4,000 tenants (`8c57081`) | Current after 23 s. 39.6 million writes, none failed or wrong; `verify` agreed. p99 136 / 140 ms, and 668 in the worst second after the heal. |

## Single machines of 8 cores

| Benchmark | Runs, as 0.3 → 0.4 |
| --- | --- |
| `bench-cost`, steady state (`d85dea2`), µs per request | 610 → 516, 709 → 654, 509 → 442 |
| The same, disk bytes per write | 12,248 → 6,982, 10,952 → 6,562, 12,676 → 6,728 |
| `bench-cost`, short runs on a new cluster | 657 → 403, 637 → 461, 765 → 606 |
| 40,000 requests/s on three nodes | About 85 µs in both |
| Saturated Zipf updates, thousands per CPU second | 45.4, 46.5, 45.1 → 33.5, 36.1, 32.5 |
| Uniform updates | 42.9, 48.3, 47.2 → 32.1, 32.3, 43.9 |
| Appends | 22.4, 23.7, 21.9 → 17.6, 17.6, 17.3 |
| Reads | 93.6, 100.9, 116.5 → 78.2, 91.7, 108.8 |
| Writes of 1 MB, per CPU second | 98 to 105 → 68 to 96 |
| `bench-idle`, percent of a core per node | 30 nodes: 0.8 → 0.83 to 0.90. 99 nodes: 0.54 to 0.61 → 0.62 to 0.65 |

The saturated runs used `tidemark local start --nodes 3 --loops 2 --memory 2048 --direct` and
`loadgen -records 100000 -warmup 2s -duration 7s -server-pids ...`. Their profiles show no single cause of the regression. It is spread over the
bookkeeping of [parallel writes](parallel-writes.md) and additional decodes of the mutation header. Link-time optimization was not tried.

| Benchmark | Runs of 0.4 |
| --- | --- |
| `bench-faults` (`dbc1658`) | Two machines ran it three times each; the documentation has the first. On the second, the first second of a pause was 784 ms, and east's other medians for writes were within 10 ms. |
| `bench-roll` | Worst seconds 180 / 153 / 179, 148 / 149 / 150 and 147 / 149 / 150 ms. One run had one stale read, which P10 permits beside 0.3. |
| `bench-overload` (`695d056`), goodput at three times the capacity | 101%, 99%, 77%. The client lagged by 136 to 205 ms, so the documentation has the runs on 32 cores (`40cf6b3`). |
| `bench-replace` (`695d056`) | Live 12.9, 13.4, 13.4 s; dead 8.3, 8.3, 7.3 s |
| `bench-write-amplification` (`d85dea2`) | 1,311 KB/s at 10 writes/s with 16 GiB; the cause was not traced. |
| `bench-fairness --loops 1` | Ended with a division by zero, because a capacity was measured as 0. Not traced. |

## One machine of 32 cores

Three alternating runs of `c13905d`. These runs are short, so their disk bytes include the zeros that a new log writes ahead.

| Measurement | 0.3 | 0.4 |
| --- | --- | --- |
| `bench-cost` at 3,600 requests/s: µs per request | 422, 390, 388 | 335, 350, 354 |
| The same: disk bytes per write | 23,470, 23,615, 23,667 | 7,797, 20,196, 21,535 |
| The same: europe's write p99 | 82.2, 82.2, 81.9 | 81.4, 82.2, 85.2 |
| At 120,000 requests/s: µs per request | 92, 93, 92 | 99, 98, 98 |
| The same: europe's write p99 | 85.8, 84.7, 85.0 | 84.7, 84.7, 84.2 |
| 300 local nodes: seconds to start | 1.8, 1.7, 1.9 | 3.6, 3.6, 3.7 |
| 10,000 token-aware requests/s on them: µs per request | 1,164, 1,156, 1,159 | 931, 962, 925 |
| The same: write p99 | 89, 88, 89 | 86, 240, 87 |
| Through random nodes: µs per request | 1,732, 1,700, 1,726 | 1,624, 1,291, 1,148 |
| The same: write p99 | 472, 520, 396 | 1,073, 913, 91 |
| The same: failed requests, with the warm-up | 11, 7, 13 | 84, 8, 0, some for lack of a clock or for uncertain order |

`bench-compare` gave 42,039, 40,873 and 38,382 updates per CPU second, against Cassandra's 2,935, 3,293 and 3,678. The host withheld
16, 74 and 10 CPU seconds.

## Long fault tests

| Test | Finding |
| --- | --- |
| Black-box test, `d85dea2` and `695d056` | Four of about 42 trials had writes out of order. Each followed a step of a node's wall clock by +0.2 s. After changes to the server and the checker, 15 new trials and two replays passed. |
| Audit, `dbc1658`, seed 652484401 | A logged batch was reported as committed and never applied. It had arrived before the node's first clock synchronization, and got version 1 so that replicas would refuse it. Its intents, 1 µs older, passed as unversioned. The coordinator now refuses such a version itself. |
| Write pairs with faults, `dbc1658`, four clusters on 8 cores | **6 of 1,000,000 pairs were undone outside δ**, by up to 122 ms, all with the Python driver and speculation after 100 ms. Its client was saturated, and resent 57,392 of 125,000 first writes. The likely cause is a connection on which every request is late, which looks like a clock error. Not fixed. Two runs on 32 cores had none. |
| Write pairs without faults | No error, and none undone outside δ |
| `test_roll.py` | In 2 of 27 runs, the Python driver's only retry reached a second draining node. With the commands 250 ms apart, 102 runs passed. Commands of uneven duration can still coincide. |

## Seeds that failed at the first candidate

All were fixed later, except that the ledger was wrong about the `accident` seed, and only two of the `driver` seeds were traced.
Of 238,520 fresh seeds at `d0aa545`, five failed. Earlier runs of about the same size had the others.

| Scenario and seeds | Violation | State |
| --- | --- | --- |
| `damage` 124300203, 124300617; earlier 104601019 | Two replicas stay in `resynchronizing`. | In the last seed, damage destroyed uncommitted entries that only one log held. Replicas cannot tell those from committed entries, so they wait. A fix needs durable evidence that the other two logs are complete. |
| `replication` 125901492, 126001810 | No convergence within 30 s, although all replicas are active and have applied the same entries. | Not diagnosed. |
| `driver` 125900077; at `f98fb08` 104701075, 105700844, 105700986; at `2ed017a` 114300130, 116500098 | A write of a client with an unsteady clock loses to an earlier write (P6, P9). | Not traced. Probably a backward step that is taken for a delay. |
| `accident` 135200246, the only failure of 56,960 further seeds at `520cb52` | The last copy of six keys is missing (P12). | Two disks went missing, and the third node lost power 0.1 s later with a slow disk. The trace shows no deletion, so it had probably not synced those keys. Not confirmed. |

## Later benchmarks

### Machines of 8 cores

| Benchmark and arguments | Commit | Runs |
| --- | --- | --- |
| `bench-faults --systems tidemark --fault-seconds 4 --warmup 2 --repeats 2` | `f28cf1d` | [Two](failure-latency.md#an-idle-machine) |
| `bench-faults --repeats 1 --fault-seconds 4 --warmup 3 --cassandra-warmup 45` | `b17a29e` | One of three finished. East: 63 ms healthy, first second 156 (WAN cut) and 114 (kill), 83 after a pause; europe's reads 170 under starvation. Nine Cassandra nodes overloaded the machine, with a p99 of 67 s without a fault, so this is no comparison. |
| `bench-failure --repeats 2 --rate 12000 --fault-seconds 4 --warmup 4 --records 50000` | `f28cf1d` | 1.04 to 1.08 times the minimum, except east beside a pause (1.12) and a partition (1.18) |
| `bench-cost --rates 3600 --repeats 1 --records 20000 --warmup 100 --duration 60 --loops 2`, µs as 0.3 → 0.4 | `b17a29e` | 630 → 489, 679 → 571, 598 → 536 |
| `packet_loss/run.sh 0.5 -workload update -rate 30000 -concurrency 4096 -duration 20s` | `b17a29e` | 78 / 79 / 99, 89 / 89 / 108, 78 / 78 / 100 |
| `bench-compare --workloads ycsb --repeats 2 --records 200000` | `b17a29e` | 12,556 (11,919) against Cassandra's 996 (963) |
| `bench-compare --workloads large-write --cores-per-node 2 --cassandra-warmup 40 --duration 15` | `3badc4d` | 77 (68) against 32 (31) |
| `bench-large-rows --loops 2 --seconds 10` | `f28cf1d` | In three runs beside tombstones, the other tenant's worst write p99 was 67, 95 and 104 ms, and its read p99 3, 19 and 22. The clean reads of the last two were slow too, so the host was probably busy. The documented run is from `a46afa7`. |
| `bench-roll` | `b17a29e` | 0 of 242,761 writes failed; one stale read beside 0.3 |

### Nine separate machines

Four cores each, TLS, `b50f286`, one run: `load -rate 1200 -samples` (gocql) on one client per region, and faults of 8 s. Cells are the worst second's
write p99. CPU starvation was 48 busy loops, and jitter 50 ms. Only east's requests failed, while it was cut off.

| Fault | First second | Later | After the heal | East's reads |
| --- | --- | --- | --- | --- |
| None | | 76 / 79 / 100 | | |
| Disk at 20 IOPS | 89 / 149 / 149 | 88 / 153 / 151 | 74 / 75 / 93 | 9 |
| CPU starvation | 79 / 78 / 97 | 82 / 82 / 99 | 77 / 76 / 97 | 21 |
| Jitter | 161 / 116 / 133 | 179 / 116 / 135 | 106 / 74 / 95 | 60 |
| WAN links cut | 154 / 149 / 149 | 74 / 73 / 94 | 83 / 77 / 94 | 9 |
| Pause | 189 / 150 / 149 | 187 / 151 / 152 | 86 / 149 / 149 | 186 |
| Power loss | 200 / 163 / 163 | 102 / 164 / 168 | 104 / 162 / 167 | 99 |
| East cut off | - / 160 / 160 | - / 166 / 167 | 1,591 / 177 / 171 | |
| 0.5% loss | | 89 / 136 / 150 | | |

Everything from the power loss on is about 15 ms slower; the cause was not traced.

### One machine of 32 cores, `98759ff`

The host was contended in part: the vCPUs waited 1,026 s in round 2 of fairness/overload/failure/latency, and 465 s in round 3 of
compare/cost (other runs: 10-38 s). Most worst values come from those runs. None was dropped.

#### Requests per server CPU second, saturated; no request failed
`make bench-compare ARGUMENTS="--repeats 1 --cores-per-node 2 --memory-mib 4096 --records 100000 --concurrency 2048 --warmup 3 --cassandra-warmup 25 --duration 5 --baseline-binary build/releases/0.3/tidemark --systems tidemark cassandra-group --workloads LIST"`
Four lists at once, each on its own 8 cores, one disk: update,update:uniform / read,read:hottest,scan / range,append / unprepared,batch.
**Cassandra's 25 s warm-up inflates the ratios**: with 60 s it made 3,290 Zipf updates, which would give 11.8x.

| Workload | 0.4 | 0.3 | Cassandra 5, group commit | 0.4 / 0.3 | 0.4 / Cassandra |
| --- | --- | --- | --- | --- | --- |
| Update, Zipf | 38,785 (32,680) | 49,475 (38,299) | 1,937 (1,502) | 0.78 | 20.0 |
| Update, uniform | 41,092 (25,162) | 50,875 (35,547) | 2,408 (2,185) | 0.81 | 17.1 |
| Append | 27,154 (19,744) | 30,713 (27,862) | 1,071 (1,056) | 0.88 | 25.4 |
| Point read | 90,713 (69,307) | 119,284 (102,015) | 7,043 (6,224) | 0.76 | 12.9 |
| Hottest key | 132,710 (94,315) | 143,221 (120,859) | 9,533 (8,153) | 0.93 | 13.9 |
| Range | 23,697 (16,013) | 30,305 (26,082) | 2,663 (2,659) | 0.78 | 8.9 |
| Scan | 3,594 (3,387) | 4,350 (3,945) | 603 (476) | 0.83 | 6.0 |
| Unprepared update | 26,274 (22,742) | 30,672 (25,570) | 1,716 (1,450) | 0.86 | 15.3 |
| Batch | 4,090 (2,625) | 4,310 (3,432) | 1,220 (934) | 0.95 | 3.4 |

Requests/s, 0.4 against 0.3 (medians): Zipf 216k / 241k, uniform 229k / 221k, append 150k / 156k, read 418k / 562k.

#### Cost; no request failed
`make bench-cost ARGUMENTS="--old-binary build/releases/0.3/tidemark --rates 3600 120000 --repeats 1 --records 50000 --warmup 5 --duration 10"` (a new cluster, not steady state)

| Requests/s | Release | CPU µs | Disk bytes per write | Write p99 east / west / europe | Read p99, east |
| --- | --- | --- | --- | --- | --- |
| 3,600 | 0.4 | 381 (398) | 10,900 (11,852) | 62.0 / 61.8 / 81.9 (62.1 / 62.3 / 82.2) | 0.5 (0.6) |
| 3,600 | 0.3 | 699 (790) | 23,185 (23,530) | 63.0 / 62.8 / 82.9 (141 / 162 / 196) | 0.6 (0.8) |
| 120,000 | 0.4 | 78 (80) | 1,660 (1,784) | 66.0 / 66.0 / 86.0 (68.9 / 69.1 / 88.6) | 2.7 (3.7) |
| 120,000 | 0.3 | 91 (93) | 2,245 (2,264) | 66.8 / 66.8 / 86.8 (67.8 / 67.6 / 87.6) | 2.1 (2.3) |

#### Fairness; no light request failed
`make bench-fairness ARGUMENTS="--seconds 4 --repetitions 1 --heavy-workloads update:uniform scan:uniform large-write:uniform ddl"`. Alone: write p99 61.2-62.6, read p99 0.3-0.6.

| Heavy tenant | Light write p99 | Light read p99 | Heavy share |
| --- | --- | --- | --- |
| Uniform updates | 67.8 (68.1) | 1.0 (1.1) | 44% (41%) |
| Scans | 63.1 (63.1) | 0.6 (0.6) | 44% (39%) |
| 1 MB writes | 75.8 (147.5) | 3.1 (4.2) | 304, 300 and 82%: its capacity baseline of 120/s is not credible |
| DDL | 93.2 (149.0) | 8.8 (17.9) | 39% (33%) |

#### Overload
`make bench-overload ARGUMENTS="--factors 3 --seconds 10"`: goodput 75% (67%; best 92%); refusals p50 14.6 (21.4) ms, p99 49 (140).

#### Failure, worst second's write p99; no failure
`make bench-failure ARGUMENTS="--repeats 1 --faults kill region --fault-seconds 3 --warmup 3 --records 50000"`

| Fault | East (minimum 80) | West (140) | Europe (140) |
| --- | --- | --- | --- |
| Kill | 91.9 (133.1), 1.15x | 152.6 (195.6), 1.09x | 153.1 (193.0), 1.09x |
| Region | | 159.7 (223.2), 1.14x | 159.7 (228.9), 1.14x |

#### Latency, east / west / europe; no failure
`make bench-latency ARGUMENTS="--repeats 1 --rates 3600 30000 120000 240000 --duration 6 --warmup 3 --records 50000"`

| Requests/s | Write p50 | Write p99 | Read p99 |
| --- | --- | --- | --- |
| 3,600 | 60.9 / 60.9 / 80.9 | 64.6 / 64.3 / 84.7 (113 / 113 / 134) | 0.6 / 0.7 / 0.7 (25) |
| 30,000 | 61.3 / 61.4 / 81.4 | 62.6 / 62.6 / 82.7 (122 / 124 / 142) | 1.1 / 1.1 / 1.1 (28) |
| 120,000 | 63.6 / 63.7 / 83.7 | 65.8 / 65.8 / 85.8 (253 / 250 / 239) | 2.6 / 2.5 / 2.4 (122) |
| 240,000 | 65.5 / 65.4 / 84.7 | 72.2 / 71.7 / 90.9 (175 / 173 / 190) | 7.7 / 7.2 / 5.5 (69) |

## Final fault tests

| Test | Commit | Result |
| --- | --- | --- |
| 202,920 fresh seeds of all nine scenarios | `7921b35` | **One fails:** `driver` 251401449, where a write of a client with an unsteady clock loses to an earlier one (P6). Not traced. |
| `driver` 195000611 | `6c74509` | **Still fails** with the same symptom. A frozen timestamp generator jumped to within 163 ms of its old offset while the write waited, and the allowance for drift made that request confirm it. |
| `make audit` with upgrades | `7921b35` | 12 trials and 300 faults, no violation. At `76bc3ae`, [one of six failed](audit-0.4.md#a-refused-write-after-a-restart-seed-834277190), for a cause that remains. |
| `make fault-test` | `7921b35` | 6 trials, 150 faults and 2.25 million requests, no violation |
| `make write-pairs-test` | `0d61ebc`, `4a8441b`, `76bc3ae` | Of a million pairs each, none was undone outside δ, and 198, 183 and 208 within it. |
| The same without faults | `4a8441b` | No error; 146 undone within δ |
| The same with one timestamp per call | `4a8441b` | None of 375,000 undone |
