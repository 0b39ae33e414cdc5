# Pacing the event loops

**Nothing here is kept.** Pacing saves up to 30% of the CPU time below saturation, but doubles the latency of reads and does not shorten the tail. At saturation it saves nothing.

## Problem

At 300,000 mixed requests/s on nine nodes of two loops and the reference WAN, 38% of the nodes' CPU time is in the kernel: 14% in `sendto`, 7% in the log's writes and 5% in `epoll_wait`.
A loop sleeps 2,600 times per second. When a request becomes cheaper, the loop runs more iterations instead: it took 53 µs before the first changes of release 0.7, and 52 after them.

## Below saturation

Three runs of 9 s each on an idle machine of 32 cores, with two cores per node, 100,000 records and no profile. Latencies are east's, in ms.

| Variant | CPU µs per request | Median loop busy | Write p50 | Write p99 | Read p50 | Read p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Unchanged | 53.4, 53.5, 54.3 | 80% | 63.5 | 72, 70, 93 | 1.07 | 5.2, 4.9, 18.4 |
| A loop sleeps until 1 ms after the start of its last iteration | 37.7, 36.5, 38.1 | 56% | 66.3 | 78, 79, 74 | 2.19 | 10.4, 11.7, 8.0 |
| Only WAN links and the log write at most once per 1 ms | 50.4, 50.6, 51.0 | 78% | 64.3 | 75, 92, 94 | 0.76 | 4.5, 12.9, 10.6 |
| The same, 2 ms | 46.5, 45.3, 45.1 | 71% | 66.3 | 96, 74, 80 | 0.69 | 13.0, 6.6, 7.6 |

The time that small iterations take is not lost capacity: a loop with a backlog batches by itself. So the tail has [another cause](flush-bursts.md). The second row is the one to build if
CPU time at a high load ever matters more than a millisecond per read. It is a `sleep_until` before `poll_descriptors`, with `is_sleeping_` false, so that senders wake no thread.

## At saturation

A rule that adds no delay to a loop with short iterations: extend each iteration to half of the recent time-weighted mean, up to 1 ms. Three nodes of four loops, 32,768 updates in flight, a loaded machine.

| Method | Without | With |
| --- | --- | --- |
| Alternating runs of a first version, updates per CPU second | 56,400, 56,100, 49,900 | 67,400, 59,100, 65,200 |
| The same, second version | 67,500, 71,500, 64,600, 78,200 | 61,100, 61,300, 60,600, 72,900 |
| Switched every 250 ms within a run; µs per update in the loops and the log's writer, over 31 to 34 intervals each | 14.8, 12.9, 13.6 | 15.5, 13.3, 13.8 |

**Wrong guess.** The first row looked like a gain of 5 to 30%, and was noise. A saturated loop has too few short iterations for them to matter.
