# Giving Cassandra a fair run

**Problem.** A ratio to Cassandra means little if Cassandra is cold or badly configured.

All figures are Zipf updates at QUORUM on three nodes, from single runs on a machine with a load average above 100. They
rank settings; they are not results.

**Warm-up.** The first version warmed both systems for 15 s. Seven consecutive 15 s intervals on one Cassandra cluster
(group commit, 3 cores per node) gave 1,066, 1,317, 1,418, 1,907, 2,377, 2,231 and 2,075 writes per CPU second. The JIT
compiler shares the pinned cores with a saturating load and needs about a minute, so 15 s would have nearly doubled the
ratio. Cassandra now warms up for 60 s after loading.

**Sync mode and threads** (2 cores per node, 80 s of warm-up):

| `commitlog_sync` | `concurrent_writes` / `native_transport_max_threads` | Writes per CPU second | Writes/s |
| --- | --- | --- | --- |
| group, 2 ms | 32 / 128 (the defaults) | 1,639 | 3,325 |
| group, 2 ms | 256 / 256 (chosen) | 1,769 | 7,496 |
| group, 10 ms | 1,024 / 1,024 | 1,211 | 3,564 |
| batch | 256 / 256 | 1,368 | 3,191 |
| periodic, not durable | 32 / 128 | 3,151 | 8,184 |

A write holds a thread until its sync, so the guess was that many more threads and a longer window would amortize the
sync better. At 1,024 threads it was worse on both measures. The periodic mode never blocks, so it keeps the default
thread counts.

**Client.** Cassandra orders writes by the client's timestamp, so the generator sends one from a monotonic clock, as
stock drivers do. With server timestamps, two coordinators in the same millisecond could reorder writes that the checker
knows to be sequential. Cassandra does not promise that a LOCAL_ONE read sees the same node's QUORUM write, so that one
check is off for it.
