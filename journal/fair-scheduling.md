# Fair scheduling between tenants

## Problem

A tenant that sends three times what the cluster can execute must not raise another tenant's p99 by more than 20%. Once a
request has started, it shares every queue with all others: the hand-over between loops, the log, the peer connections. So
the excess has to be held back at the entry node, without knowing the cluster's capacity.

Except where stated, figures are from `make bench-fairness` with phases of 4 to 6 s: three nodes with two loops, the reference WAN, a heavy
tenant that updates one row, and a light one with 1,000 mixed requests/s. The 32-core machine had a load average of 30 to
250 from other work, so the light tenant's write p99 varied from 67 to 294 ms even alone. The medians (62 to 67 ms alone, at
a load below 110) are the more reliable column.

## Options

| Variant | Light write p50 / p99, ms | Light read p50 / p99, ms | Heavy writes/s |
| --- | --- | --- | --- |
| Only a limit of 16,384 running requests per loop | 223 / 419, 151 / 260, 164 / 265 | 64 / 239, 36 / 138, 38 / 132 | 123k, 178k, 176k |
| Rounds of 256, excess refused | 101 / 161 | 11 / 66 | 120k |
| Rounds of 64, excess refused | 79 / 121 | 4.0 / 38 | 107k |
| Rounds of 64, backpressure | 73 / 99, 71 / 97, 79 / 127 | 3.3 / 20, 2.5 / 19, 3.5 / 34 | 138k, 160k, 160k |
| Rounds of 16, backpressure | 71 / 101 | 2.3 / 22 | 121k |
| Rounds of 64, paced until 1 in 10 lags, at most 5 ms apart | 70 / 84 | 1.0 / 7.9 | 57k |
| The same, until 1 in 40 lags | 67 / 81 | 1.4 / 11 | 35k |
| **Paced until 1 in 10 lags, at most 2 ms apart** | 69 / 109, 71 / 99, 80 / 182 | 1.3 / 8.4, 1.6 / 13, 1.4 / 20 | 68k, 79k, 68k |

In the last row's runs, the light tenant alone had a write p99 of 85, 129 and 126 ms.

**A window driven by latency** (as in TCP Vegas) was rejected on paper. When the nearest region fails, every write goes from
60 to 80 ms, which looks like a standing queue, and all large tenants would be throttled in the second that matters most.
The signal is instead the age of the oldest task that one loop has posted to another, which no network event changes.

**Rounds** moved the backlog into the tenant's queue. They cost a lone saturating tenant some batching. Without WAN delay,
in two alternating runs, writes per server CPU second were 47,000 and 52,700 without rounds, 43,700 and 46,400 with rounds
of 64, and 40,500 and 40,400 with rounds of 16. That is why the quantum is not smaller.

**Refusing the excess** was the first design, so that no abandoned request would wait in a socket. A lone bulk loader then
got `Overloaded` from an otherwise idle cluster, and each refused request still had to be read and answered. A connection
with 256 queued requests is now not read. The light tenant's latency did not measurably change.

**Pacing.** The wrong guess was that short queues are enough. With rounds, the light tenant's median was still 9 to 15 ms
higher. The likely cause, not traced: group commit returns entries in batches, a saturated loop needs milliseconds for each,
and a write meets such a batch at about six steps. Idle time is what helped. It is taken only from a tenant that has a queue
and 80% of the loop's work while another tenant is active, so neither a lone tenant nor a skewed mix of many loses capacity.
The longest interval was cut from 5 to 2 ms, which guarantees 32,000 requests/s per loop, because a machine that merely
delays threads looks like saturation too.

## On an idle machine

The chosen variant at `a0ed4d5`, with 5 s of steal time in 100 s. A timeout of 100 s ended the third run.

| Capacity | Heavy writes/s | Light write p50 / p99, alone and shared | Light read p50 / p99, alone and shared |
| --- | --- | --- | --- |
| 169k | 141k | 61.4 / 62.7, 63.4 / 67.3 | 0.27 / 0.74, 0.83 / 3.27 |
| 185k | 138k | 61.4 / 62.2, 63.4 / 67.1 | 0.26 / 0.58, 0.85 / 3.17 |

## What is still missed

- The 20% bound holds for writes on the idle machine. Local reads miss it clearly,
  since their p99 is a few milliseconds and one batch is as long.
- Scans are undercharged. A scan of 100 rows counts as about 10 requests, but the cluster executes 30 to 50 updates in its time. With a scanning heavy tenant,
  the light tenant's median read took 29 ms, and 20 ms once results were charged in advance.
- With updates spread over all keys, the light tenant's median write took 143 ms in one run while its reads stayed at 2.5 ms.
  That points to the disk or the WAN emulator, which the signal does not see.
- A node sees only its own loops and tenants. It neither notices a saturated replica on another node nor paces for a tenant
  that uses only other nodes.
