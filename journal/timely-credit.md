# One round trip per write: the timely credit

## Problem

A write took 131 ms where the network needs 60. A node's bounds on the cluster time T are T - 30 ms and T + 30 ms on the reference WAN, and 40 ms in europe.
A write was timely only above the upper bound, so the version lead was 100 ms, and the acknowledgement waited until the lower bound had passed
the version. Reads of a hot key waited for the same moment.

## The rule

A write need not beat the upper bound, but only every version that is visible. A version becomes visible when some node's lower bound passes it.
Let the **link floor** F be a time below which no message between regions arrives.

1. Every published lower bound trails T by at least F.
2. A remote server's sample overstates its clock by at least F, so the upper bound may be computed from those samples less F.

No visible version thus exceeds that upper bound less F. The difference from the real upper bound is the **credit**: 40 ms for F = 20 ms. The lead is then
the larger of half the shortest round trip, which the commit hides, and what gives the most remote region a timely age of 30 ms. Both are 30 ms on the reference WAN.

The credit only decides whether a write needs a conflict search, and which later writes that search counts as concurrent. The node's own versions, TTLs and
leases use the real bounds. A wrong floor therefore matters only if a client's clock is behind as well.

## Options

| Question | Choice | Rejected |
| --- | --- | --- |
| Where does the floor apply? | To the credit, and to lower the lower bound | Tightening both sides of the samples. In a prototype, a node that restarted under 180 ms of incoming delay lost 9 of 20 acknowledged overwrites. |
| Why does a lower bound trail by F? | Samples from the node's own region are lowered by F | Assuming that every majority has a remote sample as its lowest. That fails if a remote server's clock is ahead, as after its restart under a one-way delay. |
| How many floors? | One: a third of the shortest round trip, at most 20 ms | One per pair of regions. It would give europe a timely age of 37 ms instead of 30, and needs three agreed values. |
| Who measures it? | The time servers, in the cluster record, where it only falls | Each node. One that starts under a delay would measure a high one. |
| Which round trips count? | The longer of two in sequence | Each one. The `driver` simulation showed that a stop of the hardware clock shortens one, which lowered the floor for good. |
| What if the network becomes faster? | A node credits at most a third of its bounds' width, at once | Waiting for the record |
| The ballot of a conditional write | Above the credited bound | The real bound. It now exceeds the version of the next request, so a pipelined plain write was always refused. |
| Relayed clocks | A relay passes its credit on with its bounds | |
| Backups | The cut uses the credited bound, since it too follows a lower bound | The real bound, which would record half of all writes as late |
| Changing the lead | A timestamp epoch, so nothing changes beside release 0.5 | |
| A new cluster | It starts with the default lead | An epoch after 7 s, as after a finalization. With slow writes of the cluster record, the undecided proposal failed 48 writes ([K630](bugs/K630-undecided-epoch-refuses-writes.md)). |

## Results

`make bench-faults ARGUMENTS="--systems tidemark --faults kill --speculation-ms 200"` on `55cd65e`, on an idle machine of 32 cores. The cells are east's p99 in each run, in ms.
The figures of release 0.5 are from an earlier day, and did not alternate with these.

| | Run 1 | Run 2 | Run 3 | Release 0.5 |
| --- | --- | --- | --- | --- |
| Writes before the fault | 103.3 | 63.1 | 63.2 | 131 |
| Local reads before the fault | 1.3 | 1.5 | 1.5 | 62 |
| Writes in the first second after the kill | 351 | 457 | 410 | 461 |
| Writes in the later seconds, at worst | 83 | 83 | 83 | |

On a machine that ran nothing else, four runs of `742ef93` alternated with release 0.5. The write p99 of east, west and europe was 62.0, 62.1 and 82.1 ms against
131, 131 and 141, and east's read p99 0.9 ms against 61. The first second after the kill had 323 to 466 ms.

The first run of the table was slow in all regions before the fault (103 / 175 / 138), and normal after the heal. That was not traced; a test suite had ended just before it.
In one run of `make bench-operations` before and after, an `INSERT` went from 131 to 63 ms. A conditional write went from 314 to 147 ms, together with the
[barriers](write-barriers.md), and a list edit by index from 345 to 297 ms. Schema statements and `SERIAL` reads did not change.

## Without a WAN

The lead equals `timely_age_ms`, whose default is 30 everywhere. That misses the target of 20 ms. A shorter one refuses more contended writes of
stalled clients, and that rate has not been measured on this code. It also needs a poll on demand: a write whose replica answers later than the lead
waits up to 200 ms for the next regular one.

## Checks

`TimelyWriteTest` pairs each acknowledged write with one of a client that is up to 200 ms behind, under one-way delays and restarts, on four networks and
with relays. `test_one_way_delays.py` does so on real processes.
