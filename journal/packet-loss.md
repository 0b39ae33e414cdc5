# Packet loss on the WAN

**Problem.** With 0.5% loss each way, write p99 should stay within 1.5 round trips. One lost TCP segment delays every
later message on its connection by a round trip or more.

`bench/packet_loss/run.sh` drops and delays real IP packets, so the kernel's loss recovery takes part. All runs have three
nodes of two loops, and show the west region, whose minimum is 60 ms. The VM's load average was 90 to 200, which alone
raised p99 to 82 ms or more; compare rows within one table only. The host's default congestion control was BBR. Reno
stands in for Debian's default, CUBIC, which the namespace was not allowed to select.

## Options not built

- **Duplicates over several TCP connections.** At 1,000 segments/s a connection is stalled about 30% of the time, so two
  are stalled together about 10% of the time. Each also has the throughput limit found below.
- **Parity packets.** Less bandwidth than a second copy, but at low rates a group does not fill in time.

## First design: TCP plus two datagram copies

| p99 ms | 300 writes/s | 3,000 writes/s |
| --- | --- | --- |
| No loss | 82 | 95 |
| 0.5%, UDP blocked | 145 | 153 |
| 0.5% | 79 | 86 |

The guess was that TCP could remain the carrier of every byte and the congestion control. Longer, faster runs refuted it:

| p99 ms | 2,000 writes/s | 10,000 writes/s |
| --- | --- | --- |
| No loss, BBR | 116 | 160 |
| No loss, Reno | 88 | 103 |
| 0.5%, BBR | 89 | 140 |
| 0.5%, Reno | 89 | collapsed to 222 writes/s |

- A loss-based TCP carries about 400 KB/s at this loss and round trip (1.22 × MSS / (RTT × √p)).
- The backlog delayed the clock's messages, so most failures were "clock is not synchronized". The clock and gossip now
  have their own connection.
- BBR hurts without any loss, presumably through pacing and its periodic 200 ms probe.

## Second design: datagrams alone under repeated loss

They have acknowledgements, a window and go-back-N retransmission. Loss-free links use Reno.

| p99 ms | 2,000 writes/s | 10,000 writes/s | 30,000 writes/s |
| --- | --- | --- | --- |
| No loss | 84 | 94 | 106 |
| 0.5%, host default BBR | 90 | 102 | 127 |
| 0.5%, host default Reno | 83 | 103 | 217 |

Under loss the servers used 6-17% more CPU, and each byte is sent twice. Links below 10 ms never enter this code. Three
failures followed, and the table predates their fixes:

1. **1 MB values never finished loading** on the emulated lossy WAN. The 64 MiB queue of a slow link made every request
   time out, and retries kept it full. The queue limit now follows the link's rate, and a large backlog is also copied to
   TCP. Together: 20 values in 1.6 s, against 1 in 13.5 s (and 0.4 s in the first design, since the emulator has no
   congestion window).
2. **Replication resent megabytes after 50 ms.** Its timeouts now allow 250 ns per byte. 40 values of 1 MB, 16 at a time,
   no loss: 1.9 s, against 19 values in 11.5 s. With real 0.5% loss: 40 in 8.4 s and 23 in 11.7 s, against 9 and 5 in 11.5 s.
3. **Retransmission timeouts collapsed the window** when nodes were short of CPU (p50 about 100 ms): 2,510 and 104 of
   10,000 writes/s. A retransmission now needs proof, namely the arrival of a later datagram. With the same shortage
   no write failed, and p99 was 224 ms with loss, 231 ms without, and 307 ms with loss and UDP blocked.

## A third copy

With two copies, an idle machine gave a p99 of 63.4 ms at 10,000 writes/s, but a p99.9 of 125 ms. Each double loss stalls the
whole connection for a round trip, and their number grows with the datagram rate. In virtual time, at the 3,000 writes/s that
one connection carries under the full load, 1,623 of 180,000 writes were over 10 ms late. A write crosses the link twice, so that
would have set the p99.

| Option | Verdict |
| --- | --- |
| Faster retransmission | It cannot take less than a round trip, which is already twice the allowance. |
| Always three copies | Wasted at low rates, and harmful under congestion. |
| Three copies while the measured loss implies stalls for over 0.1% of the time, and is below 2% | Chosen: none of the 180,000 writes was late. The receiver is unchanged. |

With it, real loss at 60,000 writes/s gave a p99 of at most 1.08 round trips in three runs. Two copies were not run at that rate
with real packets.

## Remaining limits

- Under real loss, large values move at a few MB/s, and many at once time out. Selective retransmission would help.
- Catch-up and snapshots use plain TCP, so with CUBIC at 0.5% loss they get about 400 KB/s per connection. They now
  [select BBR](catch-up-backlogs.md#packet-loss), if the kernel has it.
- The window reacts only when both copies are lost, so on a congested link this traffic takes more than a TCP's share.

## An overloaded peer is not a lossy path

30 one-core machines, saturated in a closed loop with no injected loss, made 96,000 writes/s with 17,000 timeouts in 25 s. Every
node sent 600 to 2,000 datagrams per second, and the slowest ones dropped up to 3,200 per second in their own UDP buffers. Three
signals were misread, and each made senders triple their packets towards the node that could least afford them:

| Signal | Correction |
| --- | --- |
| Every TCP retransmission was a tail loss probe that the slow receiver then reported as a duplicate | Subtract `tcpi_dsack_dups`, two ticks later |
| The receiver's socket overflowed, also because a loop read only 64 datagrams per iteration | It reads up to 512, and reports its own drops as received |
| The initial budget of 2,000 writes was 2,000 batches, each of several datagrams | The budget counts datagrams |

With all three: 151,000 writes/s and no failure, now limited by the clients' concurrency. These are single runs, the corrections were not
measured separately, and the second binary included other changes. With real 0.5% loss on an overloaded machine, p99 was no worse than before (75 against
88 ms at 2,000 writes/s, and 100 against 144 ms at 10,000; one run each).

## The sender's policy in release 0.4

The sender keeps a budget of writes, where a write is the output of one loop iteration and costs one unit for each datagram
that it needs. The budget starts at 2,000, or at 0 on a control connection. Each missing datagram, and each TCP retransmission that the receiver does not
report as a duplicate, adds 2,000, up to 20,000. A receiver counts datagrams that its own full buffer dropped as received.
One feedback adds at most two losses. Until the first loss, and after 100 datagrams, a write that follows a pause of 8 ms takes 15 empty
datagrams with it, which [ends the initial budget sooner](wake-ups.md). From release 0.6, that needs [20 writes per second](bugs/K802-empty-datagrams-on-rare-links.md).

| Budget | Path of a write |
| --- | --- |
| 0 | TCP |
| Up to 2,000, or no full-size datagram was confirmed recently | TCP, and two datagrams if it has at most 64 KiB |
| Above 2,000 | Two datagrams. A backlog of 128 KiB also goes to TCP if that is idle. |

The second copy goes with the next write, or, once there has been a loss, alone after 2 to 4 ms. A third follows in the same way while the last
second's loss rate is below 2%, and implies that losing both would stall the stream for over 0.1% of the time. At most 64 KiB of new bytes leave per 2 ms. Bytes
that only datagrams carry are limited by a window of 16 KiB to 2 MiB, which grows with acknowledgements. If feedback shows
that a datagram sent at least 15 ms after them has arrived and they have not, all unacknowledged bytes are sent again and
the window halves. A sender that waits for a round trip plus 15 ms asks for feedback by repeating one byte. If no
full-size datagram is confirmed for 1 s plus two round trips, the bytes go to TCP. So a firewall that drops UDP costs latency and
throughput under loss, and nothing else.

A full-size datagram fits an MTU of 1,280 bytes, and is confirmed by feedback in which it has the highest number. While
the budget is above 2,000 and the last confirmation is 200 ms old, transmissions end with a probe for 12 ms: 1,176 zero
bytes at offset 0, which the receiver has already delivered.

While the budget is at most 2,000 and datagrams are known to arrive, the connection uses Reno congestion control, and
otherwise the host's default.

## Link timeouts in release 0.4

Timeouts are counted in ticks of 200 ms, so a node that was itself paused does not blame its peers.

| Event | Effect |
| --- | --- |
| A link was used during two ticks without any input, or during 25 ticks since the last ping | Ping, which also measures the round trip |
| Nothing arrives for 600 ms plus two round trips after a ping | The link is down until the next byte arrives |
| The same for 3 s, or no hello within 3 s | The connection is closed and dialled again |
| An established connection is reset | Immediate redial; messages are queued meanwhile |
| A dial fails | The link is down; the redial delay doubles from 10 ms to 400 ms |
| No use and no input for 15 s, or 2 minutes on the connection that a live link sends on | The connection is closed |
| 64 MiB are queued on a link | Further messages are refused |
| A live or control link has a backlog for two ticks | Its queue limit drops to 400 ms of its rate, and at least 1 MiB |

## The sender's rules

A link is down if nothing arrives for 600 ms plus two round trips after a ping, and is dialled again after 3 s. Timeouts
are counted in ticks of 200 ms, so a node that was itself paused does not blame its peers. A link queues at most 64 MiB,
and idle connections are closed.

Which path a piece takes is the [sender's choice](packet-loss.md), by the loss that it observes. It falls
back to TCP, so a firewall that drops UDP costs latency and throughput under loss, and nothing else. A sender asks for
feedback by repeating one byte. It probes for an MTU of 1,280 bytes with 1,176 zero bytes at offset 0, which the
receiver has already delivered; feedback in which that datagram has the highest number confirms it.
