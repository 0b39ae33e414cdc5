# Emulating the WAN without root

**Problem.** `tidemark local` must add 60 to 140 ms between regions, lose packets and partition nodes, without root and
outside the server's code. The latency target is 5% above the round trip, or 3 ms, so the emulator's own error has to be
far below that.

| Option | Verdict |
| --- | --- |
| `tc netem` on veth pairs | Real TCP behaviour under loss, but needs root or user namespaces, and clients outside the namespace could not reach the nodes. Not built for `local`. |
| Delay inside the server's transport | Free, but the production path would carry test code, and the tests would skip the real sockets. Rejected. |
| A TCP proxy process | Chosen. Costs two extra copies and wake-ups, and has to model loss, because the loopback never loses a segment. |

`--wan none` also goes through the proxy, since `partition` must work there. `--direct` removes it for throughput runs.

**Loss.** Dropping bytes from a TCP stream is not an option, and delaying a random message alone would hide the thing
that matters: one lost segment blocks everything behind it. `DelayQueue` cuts the stream into 1,448-byte segments and
holds a lost one for as long as RACK-TLP would. The congestion window is left out, so the model flatters bulk transfers.

**Timing error.** Measured with `make bench-emulator` (200-byte echo, idle between requests, a loaded machine):

| Version | Excess over 60 ms, median | Same echo without the proxy | Added per direction |
| --- | --- | --- | --- |
| Delay counted from the proxy's `recv` | 845 µs | 269 µs | 290 µs |
| Delay counted from the kernel's receive timestamp | 391 µs | 172 µs | 110 µs |

The two runs had different background load, so only the last column is roughly comparable. The wrong guess was that a
`timerfd` alone would give under 100 µs. The timer is exact; waking an idle virtual core is not, and the first version
paid that twice per direction. `SO_TIMESTAMPNS` removes the first wake-up from the delay. The second could be removed by
waking early and spinning, which was not built: on two cores it would take CPU time from the nodes under test. One
connection carries 455 MB/s each way at once, with Python on both ends.

**Descriptors.** The first version had one accepting thread and one descriptor table. With 300 nodes it reached the hard
limit of 20,000 and stopped accepting, although every node reported `serving`. The limit applies per table, so each of
16 threads now calls `unshare(CLONE_FILES)` and owns the listeners of its nodes. Shortly after start, 300 nodes used
42,000 descriptors in total and 10,000 on the busiest thread; a verified load then passed. Several processes would also
have worked, but a node's bandwidth cap is shared state.

## Overhead

The emulator adds about 0.1 ms each way and carries 450 MB/s per connection (`make bench-emulator`, on a busy 32-core AMD
EPYC virtual machine). Reported latencies include it.

## The model

- **Delay.** Half the round trip each way. A new connection also waits one round trip for its handshake.
- **Loss.** A lost datagram is gone. A lost TCP segment (1,448 bytes) delays itself and all later bytes until Linux would
  have retransmitted it. The congestion window is not modelled, so bulk throughput under loss is higher than on a real path.
- **Partition.** It is silent: no reset and no refusal. Bytes are held, the sender blocks after 4 MiB, and a connection
  that is still open at `heal` continues where it stopped.
