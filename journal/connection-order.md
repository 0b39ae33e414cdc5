# The order of one connection's writes

Testers lost acknowledged writes in four ways (F2, F3, F4, F9). In each, a version contradicted the order in which one connection had sent its
requests, or the time at which one had arrived.

## One check of the final version

Versions follow the order of sending by construction, except between equal timestamps, where ranks decide, and where a timestamp precedes the arrival of
an earlier request that has none. `RequestStamp::try_order_write` checks both each time that a write is sent, plain or conditional, and refuses the second of an inverted pair.

| Option | Result |
| --- | --- |
| Raise the later write's version | Its other attempts would have another version, and a delayed one could undo later writes. |
| Move the repetition count below the sequence number | Fixes F2 only, and backups of release 0.6 decode those bits. |
| Remember all writes of the last 7 s | Megabytes for a busy connection |
| A ring of recent writes, whose evicted ones count as writes of every partition | Not built: it would refuse the speculative attempts of every busy client. |
| **A group for each timestamp, which its requests keep alive** | Chosen. A request that arrives after an acknowledgement is late, so the conflict search orders it. A `WriteTimeout` keeps the group for 7 s. |

Writes without a timestamp, and those whose timestamps precede one, are in two rings. Their evicted entries can refuse only a client that mixes both kinds.
A request whose timestamp is over 50 ms below an earlier one is a retry, and is not compared with them.

The `cql` simulation got the features `equal_timestamps` and `mixed_timestamps`, which only `--with` selects, so that other seeds keep their histories.
Without the fix, `equal_timestamps` failed 17 of 40 seeds. With only the comparison of mixed writes disabled, `mixed_timestamps` failed 28 of 40.
The first fix checked only plain writes, and 3 of 150 seeds then showed K1120.

## The arrival is an interval

The kernel's timestamp is an upper bound. The lower one is the last time at which the bytes were known to be absent: an earlier poll that did not report the socket,
a read that emptied it, or `FIONREAD` in a backlog. The last frame of a read that empties the socket is exact, so a client that awaits its answers is never affected.

| Option | Result |
| --- | --- |
| The previous read as the lower bound | Every burst after an idle period would be late. |
| The timestamps of earlier portions | Wrong, because a partly read buffer can still grow and take a later timestamp. |
| Trust a sleep that ends before its timer | A shorter pause goes unnoticed. The loop sleeps for 10 ms instead, while it has such clients. |
| Refuse every write with an uncertain arrival | Has no exception, but would fail a bulk load with Rust's defaults at every delay of 30 ms. Not built. |
| Date it by the lower bound, and check it as a late write | The first fix. A version is also a time: TTLs ended early, `USING TIMESTAMP` was in the future, and restores included later writes ([K1300](bugs/K1300-version-precedes-sending.md)). |
| Use the upper bound only for those writes | Not built: a later write of the connection, at the lower bound, would lose to them. |
| **Date it by the upper bound, and check the interval** | Chosen. A copy at the lower bound goes through the check of a late write, and is never logged. |

An interval of up to 30 ms is dated by its end, as before: no other write starts and is acknowledged within it.

The check has no successors below the version: a write that started just before the upper bound may be a whole pause younger. For the same reason it first waits for the
version lead, in which such writes replicate. Only the writes of the same connection are exempt, since their versions follow the order of sending.

Neither bound is right for a write from the interval that a fault keeps uncommitted during the check. The lower one lets it win over a request that arrived later.
The upper one lets it lose to a request that arrived earlier, which is the failed first attempt of [K295](bugs/K295-delete-of-lagging-client-is-undone.md). There, the timestamp
offered a better order. Here none exists, release 0.6 did the same without any check, and the upper bound keeps the promises about time.
[Claims](arrival-claims.md#the-claim-is-a-barrier) have since closed that case: they wait for such a write.
