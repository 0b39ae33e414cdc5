# F6: One update by index overwrites two elements after a write USING TIMESTAMP

- **State:** fixed
- **Found by:** a tester (a model), for prepends; the deletions and assignments by reading
- **Test:** `DelayedStatementTest.RepeatedUpdateByIndexSparesElementAfterBackdatedPrepend`, `BackdatedDeletionTest`

## Symptom

`SET l[1] = 9` is acknowledged, another client prepends with a timestamp of a second ago, and a retry leaves `[0, 9, 9, 3, 4]` (ORDER.4).
A backdated deletion of the list, its row, a range or the partition does the same if it removes only the older elements.

## Cause

The check for shifted indexes skipped cells with lower versions, although their requests were later.

## Fix

A prepended element is dated by the request's version in its key.

A backdated tombstone does not show when it was sent. It refuses the edit if its request may be at or above the edit's version: the table's write mark in
the shard, and the highest version that the replica has seen in the partition, are both that high. The edit's barrier orders a lower request.

| Option | Result |
| --- | --- |
| Refuse every edit beside such a tombstone | Not built. It would fail `SET l[0]` after each `INSERT ... USING TIMESTAMP`. |
| Refuse late attempts, and those that find an updated element, if the timestamp is under 10 s older | The first fix. Its remainder was thought to need two stalls, but two timely attempts on the reference WAN disagreed in 9 of 51 simulated schedules without one. It also refused late edits long after the deletion. |
| Only the partition's highest version | Not built. Any concurrent write would refuse the edits of a backfilled list, for good. |
| Only the write mark | Not built. An application that always uses the clause raises it all the time. |

## Cost

An edit by index of a list with such a tombstone gets `WriteTimeout` without effect if both its partition and, with the clause, its table's shard are written meanwhile. It makes one more local read.
In an ordinary table, both end 10 s after the tombstone's timestamp ([K1675](K1675-old-backdated-tombstone-refuses-edits.md)); the rest is [K1676](K1676-backdated-list-refuses-edits.md).
Between close regions, an edit by index now makes the local search that it already made on a WAN.
