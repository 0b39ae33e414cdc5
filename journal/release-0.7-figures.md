# The main job at its limits: release 0.7 against 0.6 and the baseline

**All four goals are missed, at least in part.** A saturated update costs 2.45 times less than on 0.6, and is within twice the roofline, but 14% dearer than in the baseline.
[Where the time goes](where-time-goes.md) has the tables of 300 machines from before and after.

The manual's figures are those of [the runs before the release](#runs-before-the-release). The next three sections precede many bug fixes.

## Runs

Three alternating runs on an otherwise idle EPYC virtual machine of 32 cores, each on a new cluster. Every answer was checked. The first six rows had no final read of all data.
They are commit `6fedfeb4` with a new profile, for 5 s after 2 s of warm-up. The others are `d38455e2` and 0.6, both without a profile. Latencies are east's, in ms.

| | Target | 0.7 | 0.6 (`88dd83d`) | Baseline (`2d59000`) |
| --- | --- | --- | --- | --- |
| Saturated updates per CPU second | The baseline's | **71,700, 72,900, 70,200** | 29,300, 30,600, 28,200 | 81,900, 84,200, 78,100 |
| Their rate, in thousands per second | | 894, 895, 866 | 343, 372, 344 | 995, 1,025, 924 |
| Their p99 | | 81, 81, 73 | 227, 226, 225 | 81, 86, 89 |
| 300,000 requests/s: write p99 | 90 | **147, 162, 547** | 335, 136, 172 | 147, 114, 116 |
| Its read p99 | | 67, 88, 482 | 201, 57, 98 | 54, 29, 39 |
| 3,600 requests/s: write p99; requests per CPU second | No worse | 61.7, 61.6, 61.7; 3,020, 3,250, 2,980 | 61.8, 61.8, 62.0; 2,780, 2,890, 2,660 | 62.3 in each; 1,670, 1,600, 1,620 |
| One of 9 paused: write p99 of the median second | 320 | **983, 799, 791** | 999, 1,559*, 1,165 | |
| Of the worst second | 320 | **1,532, 1,061, 1,319** | 1,249, 1,872*, 1,479 | |
| Three of 90 paused: of the median second | 320 | **573, 603, 575** | 812, no result*, 796 | |
| East's failed writes meanwhile | | 83, 92, 108 | 89, 2,821*, 86 | |
| One shard at twice its capacity: completed share | 90% | **41, 30, 37%** | 41, 76*, 32% | |
| Its capacity, in thousands per second | | 143, 140, 133 | 106, 48*, 117 | |

\* The host withheld more CPU time from this run than it used, so it says little about the release.

## What stands in the way

| Goal | Obstacle | Measurement | Options and their numbers |
| --- | --- | --- | --- |
| 320 ms beside a silent node | A speculative attempt whose cells were written meanwhile must wait for their next overwrite, or P6 would depend on the client's clock. | By a model, 4.5% of east's writes conflict. Without the check, one run had 288 to 290 ms. | [Silent node](silent-node.md), [silent time servers](silent-time-servers.md) |
| The baseline's cost | The checks of write order, spread thinly: seven allocations and about ten clock readings per write. One message and log record per batch was not built. | No function above replication has over 1% of the samples. | [Above replication](front-end-cost.md), [replication](write-path.md), [checksums](vector-state.md), [write buffer](write-buffer-replacement.md) |
| 90 ms at 300,000 requests/s | Delays of whole event loops, which reads share. **Their cause is not established**, and the tail did not improve. The baseline misses the target too. | The read p99 is 65 to 80 ms below the write p99 in each run of 0.7. | [Flush bursts](flush-bursts.md), [loop pacing](loop-pacing.md) |
| 300 machines | Clients keep sending to silent nodes, and a third attempt takes two round trips. | 0.002% of the writes failed, and 8 of 14 phases kept their p99. Convergence took 3 to 5 s, which meets its target. | [Third table](where-time-goes.md#third-table), [full size](full-size.md) |
| 90% under overload, and recovery in 5 s | Shedding begins after 1 to 6 s, and refused writes return through other nodes. **The share did not improve** in the runs above. | In their 8 s, more requests timed out at the client than were refused. At 76,000 requests/s, two of four runs recovered within 5 s. | [Retry throttle](retry-throttle.md) |

P6 was kept although it accounts for the first miss: an acknowledged write that silently loses is worse than a slow one.

## What the changes broke

Testers (models) of each change found a lost write ([K1400](bugs/K1400-backdated-batch-counts-as-successor.md)) and an overload ([K1401](bugs/K1401-watches-saturate-replicas.md)) in the successor watch,
and a slower replacement of time servers ([K1493](bugs/K1493-former-time-servers-stay-excluded.md)). These are fixed. The tester of the cheaper write path found no wrong data, but more refusals of late writes in saturated runs on a busy machine.
The saturated runs of 0.7 above had at most one failure in two seconds.

## Runs before the release

[Performance](../docs/performance.md) has the commands. Series A is commit `85fb9948` and series B `b69c073f`, both with the profile of `2f7c3e27`, each on its own virtual machine of 32 cores.
Each round ran 0.6, then 0.7, then the baseline, with the benchmarks of 0.7 and `TIDEMARK_BINARY`. Cells list the runs in their order; latencies are east's write p99 in ms unless named.
In the third round of A, the host withheld 64 to 100 CPU seconds from each run against load. In B it withheld 199 to 877 from each run on 90 nodes, up to 216 from those of overload, up to 203 from those of indexes, and 224 to 612 from those of the archive.

| Series | Figure | 0.7 | 0.6 | Baseline |
| --- | --- | --- | --- | --- |
| A | Saturated updates per CPU second | 72,209, 74,326, 57,896 | 28,632, 27,853, 26,919 | 80,141, 79,303, 67,205 |
| B | The same | 68,941, 79,641, 69,389 | 26,403, 27,498, 29,490 | 80,620, 79,293, 69,135 |
| A; B | Their rate, thousands per second | 835, 857, 644; 809, 896, 804 | 306, 298, 283; 283, 290, 313 | 923, 879, 771; 919, 898, 793 |
| A; B | Their p99 | 85, 87, 161 with 3 failures; 87, 83, 101 | 228, 234, 234; 234, 240, 228 | 74, 91, 82; 82, 105, 100 |
| A | gocql, healthy | 62.0, 61.8, 62.5 | 62.6, 61.9, 62.9 | 62.9, 62.8, 63.4 |
| A | Paused: first second; later | 283, 283, 283; 282, 282, 282 | 283, 283, 283; 282, 282, 282 | 286, 287, 287; 286, 286, 286 |
| A | Paused: read p99 of the first second; stale reads | 282, 282, 282; 0 | 395, 394, 393; 0 | 664, 663, 664; 2, 3, 1 |
| A | Killed: first second; later | 119, 117, 108; 82, 81, 82 | 122, 117, 114; 82, 81, 82 | 132, 146, 144; 82, 82, 82 |
| A | Contended, paused: median second; worst | 867, 828, 909; 1,565, 977, 1,034 | 1,227, 1,120, 1,200; 1,409, 1,204, 1,253 | 285, 285, 285; 289, 289, 288 |
| A | East's failed writes in those runs | 13, 9, 9 | 10, 8, 7 | 0, 0, 0 |
| B | Contended, killed: median second; worst | 81, 81, 82; 101, 302, 120 | 82, 82, 82; 97, 92, 306 | 82, 82, 81; 97, 99, 99 |
| B | Three of 90 paused: median second; worst | 590, 681, 1,739; 684, 940, 2,466 | A failure, 954, a failure; a failure, 1,679, a failure | |
| B | East's failed writes in those runs, of 114,000 to 133,000 | 89, 98, 128 | 6,226, 99, 17,048 | |
| A | 3,600 requests/s: p99; CPU µs | 63.2, 62.1, 61.8; 400, 376, 392 | 63.4, 61.7, 65.2; 425, 365, 479 | 62.3, 62.7, 62.8; 595, 575, 665 |
| A | 120,000: p99; read p99; CPU µs | 64.1, 64.1, 74.2; 2.0, 1.9, 6.2; 88, 89, 79 | 66.0, 64.6, 71.9; 2.9, 2.7, 5.4; 100, 100, 96 | 66.6, 65.8, 71.7; 2.0, 1.8, 4.1; 89, 90, 85 |
| A | 300,000: p99; read p99; CPU µs | 67.1, 66.3, 82.4; 4.0, 4.1, 11.4; 46, 47, 41 | 76.8, 88.6, 103.9; 8.2, 17.2, 30.5; 53, 54, 50 | 68.6, 70.9, 84.7; 3.9, 4.7, 9.6; 46, 46, 43 |
| B | 4 tenants, not pinned, 3,600: p99; CPU µs | 61.7, 97.0, 61.7; 339, 319, 348 | 62.1, 62.1, 62.1; 405, 403, 413 | 62.3, 62.5, 62.7; 641, 646, 705 |
| B | The same at 300,000: p99; read p99 | 139, 104, 127; 69, 38, 60 | 141 with 8 failures, 105, 137; 76, 35, 66 | 104, 130, 89; 29, 49, 16 |
| B | Slow disk, worst second, east / west / europe | 85 / 173 / 146, 85 / 181 / 146, 83 / 189 / 145 | 83 / 185 / 144, 83 / 225 / 146, 84 / 231 / 146 | |
| B | CPU starvation | 278 / 145 / 144, 282 / 182 / 145, 274 / 187 / 144 | 413 / 183 / 145, 390 / 184 / 144, 386 / 190 / 145 | |
| B | Jitter | 149 / 144 / 145, 149 / 144 / 145, 149 / 145 / 143 | 148 / 145 / 145, 153 / 145 / 145, 147 / 143 / 145 | |
| B | WAN links cut | 323 / 145 / 145, 323 / 145 / 145, 362 / 145 / 146 | 323 / 145 / 145, 323 / 145 / 145, 323 / 146 / 145 | |
| B | Point reads per CPU second | 188,645, 152,636, 135,617 | 137,852, 117,277, 141,922 | |
| B | Scans | 7,385, 5,344, 4,856 | 5,957, 5,368, 5,623 | |
| B | Appends | 40,076, 39,910, 35,359 | 27,032, 24,098, 27,800 | |
| B | Batches | 6,139, 5,642, 5,449 | 5,102, 5,321, 4,859 | |
| B | Writes of 1 MB | 215, 196, 155 | 184, 191, 186 | |
| B | Overload: capacity in thousands; completed share | 92, 94, 101; 45, 58, 36% | 84, 89, 112; 38, 65, 35% | |
| B | `UPDATE IF`; `SERIAL` read, medians | 147, 145, 146; 147, 146, 145 | 147, 147, 148; 427, 427, 428 | |
| B | List edit; logged batch | 225, 173, 224; 185, 184, 185 | 296, 296, 297; 234, 234, 236 | |
| B | `CREATE TABLE`; `ALTER TABLE ADD` | 126, 125, 125; 241, 238, 238 | 187, 186, 187; 365, 363, 366 | |
| B | `ALTER TABLE WITH`; `ALTER TYPE ADD` | 552, 548, 549; 520, 515, 517 | 675, 672, 674; 1,075, 1,072, 1,075 | |
| B | `DROP TABLE`; `DROP KEYSPACE`; `TRUNCATE` | 364, 362, 362; 406, 403, 402; 582, 576, 579 | 964, 966, 967; 1,156, 1,161, 1,161; 966, 964, 967 | |
| B | Updates per CPU second without and with a history | 8,257 and 6,347; 7,945 and 5,539 | Ended by two refused writes; 6,379 and 5,201 | |
| B | `archive`; `restore --at`, s | 17.3, 22.5; 11.4, 8.2 | 21.0; 17.4 | |

The manual lists each run of the indexes. The series' time limit cut off the third round of the indexes on 0.7, and of the archive on both releases.

- **The bug fixes left the main job's speed unchanged**, within the spread of the runs: 70,800 updates per CPU second against 71,700 above, and 867 ms beside a paused node against 799. Release 0.6 moved alike.
- **`ALTER TABLE WITH` takes 549 ms, against [308](operation-times.md) earlier in this release**, and a list edit 224 against 204. The cause was not traced.
- **The tail at 300,000 requests/s depends on the set-up.** With pinned cores and 100 tenants it meets the target, and in the set-up of the first table it still misses. Which of the two differences matters was not separated.
- A history cost 30 and 43% more CPU time, against [9 to 17%](release-0.4-and-0.5-figures.md#release-06-before-its-optimized-build) on an earlier build. These runs were short and the host was busy, so a regression is neither shown nor excluded.
- The one p99 of 97 ms at 3,600 requests/s is unexplained.
