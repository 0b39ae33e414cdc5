# K1761: One update by index changes two elements after a pipelined removal with its timestamp

- **State:** fixed, except for what remains of [K1273](K1273-overlapping-attempt-undoes-tied-write.md)
- **Found by:** a tester (a model) of the fix of [K1643](K1643-tied-removal-shifts-timely-attempt.md)
- **Test:** `TiedShiftTest`, `DelayedStatementTest.TiedListEditsOfIndependentClientsDoNotRefuseEachOther`

## Symptom

A connection pipelines `l = l - [1]` and `SET l[2] = 99` with one timestamp, and a speculative attempt of the update reaches another connection. All succeeded, and `[1, 2, 3, 4, 5]` became `[2, 99, 99, 5]`
in 21 of 27 trials, as in release 0.6 (ORDER.4).

## Cause

Reservations are ordered by their clock readings, so tied ones neither waited for nor refused each other. The speculative attempt read before the removal had committed, and the first attempt after it.

## Fix

An edit by index that is a [follower](../tied-attempts.md#the-rank-of-a-follower) waits at the acceptors for the tied edits of its lists from other connections that have its commutation class, as its other attempts do.
It is refused if one takes effect. An attempt that reserves after it finds the removal, and is refused as before. None of the 27 trials then changed two elements, nor did any of 324 with other statements.

| Option | Result |
| --- | --- |
| Refuse the second of any two tied reservations of different connections and classes | The first fix. A tester (a model) showed that many different writes have class 0, and that two independent clients with one timestamp both failed in 60 of 60 trials. |
| Refuse the follower at once, without the wait | Built. After a prepend both attempts then failed, since the other is refused only later. |
| Refuse an edit by index after any shift with its timestamp, also of its own connection | Not built. It needs no acceptor, but fails every such pipeline, even without a second attempt. |
| Refuse the first attempt if it finds the other's update | Not built. Updates by index do not wait for each other, so it can miss that update. |

## Cost

Such a follower gets `WriteTimeout` without effect beside its own speculative attempt, and beside another client's edit of the same list and kind with its timestamp.

## What remains

If the speculative attempt wins, its index refers to the list before the removal. An acceptor that restarts forgets its reservations, and release 0.6 does not apply the rule. Strictly increasing timestamps exclude all three.
