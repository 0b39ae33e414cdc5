# Mutations that do not depend on their attempt

## Problem

All attempts of a call share one timestamp, and any of them can win. Testers found four inputs that differed between attempts: the time at which a
list was read (F5), writes with lower explicit timestamps (F6), the default TTL (F7), and the ballot as the start of a TTL (F76). Three of them lost acknowledged data.

## Decision

A mutation is a function of the request and of the state at its version. An attempt that cannot reconstruct that state is refused without effect.

| Input | Option | Result |
| --- | --- | --- |
| Expiries | Read the list at the version | Right for retries, but a lagging client would overwrite an element that it has seen expire |
| | **Also refuse a late edit whose index an expiry shifts** | Both orders then give the same data, as for every late write |
| Backdated deletions | Compare their explicit timestamps with barriers | Not built. It closes every schedule, but fails a backfill for 10 s after each edit of a row |
| | Refuse every edit beside one | Not built. It fails a timely edit for 10 s after `INSERT ... USING TIMESTAMP` |
| | **Refuse it if it is late, or finds a possible other attempt** | Leaves the [remainder of F6](bugs/F6-update-by-index-shifts-after-backdated-write.md#fix) |
| Default TTL | Treat a different cell of the same microsecond as a conflict | Not built. A timely attempt that a fence delays runs no search |
| | Keep the previous default for lower versions | Not built. It is wrong for a lagging client, and after a recovery that sets the time back |
| | **Record the time of the change, and refuse lower versions** | One comparison per write |

## Wrong guesses

- Updates by index were thought to commute. One that replaces a TTL shifts the indexes of a higher one ([K1140](bugs/K1140-updates-by-index-commute-across-expiry.md)).
- The change of a default TTL seemed to need the time at which its enforcement ends, which the descriptor cannot know. Its start suffices: a call with a higher version overlaps the change.
