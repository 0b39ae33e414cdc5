# K1727: Beside a slow disk in east, west's write p99 is a third above its minimum

- **State:** open
- **Found by:** earlier tests and reviews (models); it was a known issue without an id
- **Test:** none

## Symptom

West's p99 is [181 ms](../../docs/performance.md#latency-beside-a-slow-or-failed-node), against 225 ms on release 0.6 in the same runs, and 146 ms on 0.5 in earlier ones.

## Cause

Not traced.

## What remains

There is no deterministic test: it is a percentile of a benchmark on real disks, and without the cause no schedule can be scripted. `make bench-faults` shows it.
