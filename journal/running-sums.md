# A running sum per counter bounds its reads

## Problem

A read summed every counter of its row, from one stored sum per counter and 66 ms, with a seek between any two. Folding waits for the purge horizon, so that
number grew for as long as a replica was absent ([F58, F59](bugs/F58-wide-counter-row-unreadable.md)). The fold then removed all those sums in one step
([F57](bugs/F57-counter-fold-exceeds-memory-limit.md)).

## Options

The numbers are counts of keys, for 800 counters that have been unfolded for 30 minutes.

| Option | Read of one counter / of all | Verdict |
| --- | --- | --- |
| As before | 22 million / the same | |
| Read only the selected counters, and join adjacent buckets | 27,000 / 22 million | Kept for format 5, and as the fallback. |
| Fold up to the closed timestamp, which two replicas can advance | About 300 / 240,000 | Rejected. A total hides every increment up to its version, so `recover` would have to freeze a returning copy that it can merge today. Nothing folds during a move or rebuild, or beside a left-out node, so the cost would still have no bound. |
| Sums at five levels, from 66 ms to 71 minutes | About 40 and 5 seeks / 32,000 and 4,000 seeks | Rejected: five sums to update per increment. |
| **One running sum per counter** | 1 / 800 | Chosen. It is local data, so no protocol changes. |

## Design

A running sum holds a **base version**, and the sum of the counter's fragments above it. It is valid only while that version equals the counter's covering
version: the highest of its total and the tombstones over it. So a delete, or a total from another replica, invalidates it without a write.

| Event | Rule |
| --- | --- |
| A split moves an increment | It adds it in the same batch. An invalid or missing sum is first computed from the buckets above the covering version. |
| A step of a fold raises the total | It subtracts the removed fragments and moves the base. |
| A fold ends | It computes every sum again, before it purges a tombstone. Otherwise the covering version could fall back to the base of a stale sum. |
| A read finds an increment in the record | It looks for that fragment, unless the increment is newer than the sum. |

Release 0.6 would not maintain the sums after a rollback, so only format 6 creates them.

A fold now has a cursor over the increments, the bucket sums and the running sums, and charges all three to its step. Before, each step also sought through
all earlier counters. A pass folds a large row once, although the purge index lists it for every 10 s of the outage.

## What went wrong

- The first version read fragments on the event loop, without a snapshot. A split between the read of a sum and the look-up of a fragment then hid that increment.
  The model test of three stores failed on its second seed. Split counter rows are now read on a worker.
- The purge index could list a row twice within one step. The second fold computed its sums from fragments that the first had removed, under a tombstone that it had purged.
  The same test failed in two of three runs; the stepped test had only small budgets. A step now folds a split row once.
- Removing the bucket sums up to the horizon in a later step than their fragments is wrong if a repair replaces the row in between: a run of joined buckets would span
  fragments without a sum. They are removed up to the stored total instead. This was found by reading.

## Cost

A split writes one more key per counter, which is half as many again if it moves one increment of each. The end of a fold reads the unfolded bucket sums once.
A read of a split counter row always passes to a worker thread. None of these was timed.

After a delete or a foreign total, a counter's reads use the buckets above it until its next split or fold.
