# Planted bugs that escaped by chance

`planted_bugs.py` failed in CI on a commit on which it had passed before. The log no longer named the bug.

## Which one escaped

The first guess was "serving from rows that are older than the log", which the `directory` scenario first caught at seed 2,125
of 5,000. But seeds are deterministic, and CI had caught that one. Only the three bugs of the peer transport ran against real
sockets and threads. Each of those mutants then ran 40 times at a load average of 60:

| Planted bug | Caught |
| --- | --- |
| Sending queued messages on every new connection | 40 |
| Delivering both copies of a datagram | 40 |
| **Accepting the datagrams of an earlier boot** | **36** |

The last needs a replayed datagram to arrive before the new connection's bytes of the same offset. It and the second are now
judged by `DatagramCipherTest` and `StreamMergerTest`, which use no threads: 40 of 40 each. The first does not depend on a race,
because every reset repeats the queue.

## Bugs that few seeds catch

The check of `rows/` matters only if a flush is all that separates a copy from the present; otherwise the order of the stamps
shows the restore too. The scenario now has that step, and catches the bug in 6 of 246 fresh seeds.

The eight other bugs that were first caught after seed 100 ran on fresh seeds until six had failed. The rarest, "closing past a
pending intent", took 1,878 seeds, so 5,000 miss it with a probability of about 1e-7.

## Planted bugs that count as caught without cause

`planted_bugs.py` does not replay a failing seed on the unchanged code. Of the 99 seeds that it reported for release 0.6, three fail there too, so it does not show that these bugs are caught:

| Planted bug | Seed | The unchanged code |
| --- | --- | --- |
| Superseding a late write by a conditional write that missed it | 225 | [K1003](bugs/K1003-ttl-ends-early-after-clock-restart.md) |
| Passing a silent origin without a seal | 635 | Refuses a correct client as 3 s ahead, a known issue |
| Joining an earlier attempt although its cells were written again | 27 | Refuses a pipelined list edit for its index before the preceding edit is acknowledged, and a read then lacks that edit. This is probably a gap of the model. |
