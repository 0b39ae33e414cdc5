# The main job at its limits: release 0.7 against 0.6 and the baseline

**All four goals are missed, at least in part.** A saturated update costs 2.45 times less than on 0.6, and is within twice the roofline, but 14% dearer than in the baseline.
[Where the time goes](where-time-goes.md) has the tables of 300 machines from before and after.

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
