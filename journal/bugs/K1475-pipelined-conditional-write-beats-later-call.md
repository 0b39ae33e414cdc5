# K1475: A pipelined conditional write with a new text can take effect after a later call

- **State:** open
- **Found by:** a tester (a model) of the fix of [K1471](K1471-resend-after-unprepared-reorders-writes.md)
- **Test:** none. The outcome depends on the time that the `PREPARE` takes, and in Python and Java on its node, so a strict expected failure could be intermittent.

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

None in the product. The manual now says to await a conditional write before a call that must follow it.

## Cost

An application cannot pipeline a dependent call behind a conditional write.
