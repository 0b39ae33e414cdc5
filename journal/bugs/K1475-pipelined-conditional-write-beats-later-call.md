# K1475: A pipelined conditional write with a new text can take effect after a later call

- **State:** partly fixed
- **Found by:** a tester (a model) of the fix of [K1471](K1471-resend-after-unprepared-reorders-writes.md)
- **Test:** `tests/integration/test_recommended_settings.py::test_conditional_write_after_unprepared_does_not_undo_later_one`, `DelayedStatementTest.OvertakenConditionalWriteDoesNotUndoLaterCall`, `DelayedStatementTest.ConditionalWriteAfterPreparationDoesNotUndoCallOnAnotherNode`; `DelayedConditionalWriteDoesNotUndoCallOnAnotherNode` is an expected failure

## Symptom

Without a fault, a pipelined `INSERT ... IF NOT EXISTS` and `DELETE ... IF EXISTS` leave the row. Of `SET v = 1 IF ...` and `SET v = 2 IF ...`, both succeed and 1 stays.
The manual said that such a call loses to a later one.

| Inverted pairs of conditional writes, with WAN delay | Python | Java | Node.js | Rust | gocql |
| --- | --- | --- | --- | --- | --- |
| The first text is new | 4/8 | 4/8 | 8/8 | 8/8 | 8/8 |
| Both texts are prepared on both nodes | 0/4 | 0/4 | 0/4 | 0/4 | 4/4: goroutines have no send order |
| The first text is new, with the settings and binary of `58b5a868` | 0/8 | not run | 8/8 | not run | not run |

In Rust, the conditional write also undid a later acknowledged plain `UPDATE` (3 of 8) or `DELETE` (1 of 8).
Release 0.6 behaves the same with the present settings. **For Python it is new with these settings**, through `prepare_on_all_hosts=False`, the fix of [K1238](K1238-paused-node-blocks-prepare.md).

## Cause

The later call passes the first while that waits for its `PREPARE`, or for its resend after `Unprepared`. The first keeps its timestamp, but conditional writes are ordered by their decisions.
The calls overlap and start within 50 ms, so CAS.1 and CAS.5 hold, and P9.4 covers only first attempts in the order of sending.

## Fix

The node can tell that such a write was overtaken: an earlier request of its connection has a higher version. That is the later call, or the `PREPARE`, which is dated by its arrival.
The write then loses its concurrency window of 50 ms (`Operation.is_overtaken`). It undoes no write with a higher timestamp, and is refuted or gets `WriteTimeout` without effect.

| Option | Result |
| --- | --- |
| No window for any write | Not built. Writes of different regions arrive in another order than they start, so contended ones would time out without a fault. |
| Refuse every write whose timestamp is below its connection's last one of that partition | Not built. Threads that share a connection cause that all the time, also for different rows. |
| Prepare on all nodes again | Restores K1238. |

## What remains

- The delayed call can reach a node that has the text, on another connection than the later call. It then equals the call of another client. Token-aware routing with one connection per node excludes that.
- A later call that changes nothing is not undone, and so does not stop the first. After `INSERT ... IF NOT EXISTS` and a `DELETE ... IF EXISTS` that answers "not applied", the row exists.
- A conditional append can follow a later append.

So the manual still says to await a conditional write before a call that must follow it.

## Cost

Of two conflicting conditional writes whose threads send them against the order of their timestamps, the earlier can get `WriteTimeout`.
