# K1681: Option changes of several clients leave writes no pause

- **State:** partly fixed
- **Found by:** a review of the fix of K1680
- **Test:** `OptionSeriesTest.SeveralClientsPauseForWrites`; `OptionSeriesTest.LongQueueOfClientsPausesForWrites` is an expected failure

## Symptom

While four clients repeated `ALTER TABLE ... WITH` on one table, its revisions never paused for 1 s. Writes from another region then took up to 4.6 s, and could time out as in [K631](K631-series-of-changes-fails-write.md).
The timeout itself was measured only for column additions. Index changes take the same path.

## Cause

These statements do not commute, so only the response of every twelfth waited ([K1680](K1680-paused-alterations-are-reordered.md)), and the other clients continued.

## Fix

That statement stores the end of its pause in the descriptor, and the response of every alteration that is decided before then waits too. No statement that does not commute waits before its decision.

A pause of 1 s left only 0.67 s without a revision, because the other clients' statements were already queued for their decisions. The pause is therefore longer by the time for which its own statement was queued, up to 1 s.

| 15 s of option changes from east, eight writers in europe (one run each) | Writes before; after | Slowest write | Alterations |
| --- | --- | --- | --- |
| One client | 408; 432 | 0.9; 0.7 s | 43; 41 |
| Four clients | 134; 566 | 4.6; 1.7 s | 119; 79 |
| Twelve clients | 152; 264 | 2.4; 3.2 s | 124; 107 |

No write failed in these runs.

## Cost

A response waits for up to 2 s instead of 1 s, and several clients complete fewer alterations. With four clients, a tester measured up to 2.2 s per statement, against 1.6 s before and 1.1 s on release 0.6.
That exceeds the Java driver's default timeout, as [K953](K953-schema-statements-exceed-java-timeout.md) does.

## What remains

With so many clients that their decisions take over 2 s, or with clients that do not await their responses, there is no pause. That needs a floor that spares the writes that a change does not affect.
