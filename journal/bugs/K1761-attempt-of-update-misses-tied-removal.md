# K1761: One update by index changes two elements after a pipelined removal with its timestamp

- **State:** fixed, except for what remains of [K1273](K1273-overlapping-attempt-undoes-tied-write.md)
- **Found by:** a tester (a model) of the fix of [K1643](K1643-tied-removal-shifts-timely-attempt.md)
- **Test:** `DelayedStatementTest.AttemptsOfUpdateByIndexChangeOneElementAfterShiftWithTheirTimestamp`

## Symptom

A connection pipelines `l = l - [1]` and `SET l[2] = 99` with one timestamp, and a speculative attempt of the update reaches another connection. All succeeded, and `[1, 2, 3, 4, 5]` became `[2, 99, 99, 5]`
in 21 of 27 trials, as in release 0.6 (ORDER.4).

## Cause

Reservations are ordered by their clock readings, so tied ones neither waited for nor refused each other. The speculative attempt read before the removal had committed, and the first attempt after it.

## Fix

An acceptor refuses the second of two tied reservations from different connections if one changes what the other reads, unless they have the same commutation class, as two attempts of one write do.
So the removal and the speculative attempt cannot both succeed. None of the 27 trials then changed two elements.

| Option | Result |
| --- | --- |
| Refuse an edit by index after any shift with its timestamp, also of its own connection | Not built. It needs no acceptor, but fails every such pipeline, even without a second attempt. |
| Refuse the first attempt if it finds the other's update | Not built. Updates by index do not wait for each other, so it can miss that update. |

## Cost

The removal got `WriteTimeout` without effect in 22 of the 27 trials. With timestamps 1 µs apart, it does so in about 19, as before.

## What remains

Two tied deletions by index have the same class. An acceptor that restarts forgets its reservations, and release 0.6 does not apply the rule. Strictly increasing timestamps exclude all three.
