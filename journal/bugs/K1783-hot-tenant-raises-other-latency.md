# K1783: A tenant that overloads a shard raises other tenants' latency

- **State:** open
- **Found by:** measurements of overload
- **Test:** none

## Symptom

Another tenant's p99 is 230 to 700 ms in the first two seconds of the overload. Beside a replica with a third of the others' CPU time it was 1.2 to 1.8 s, and 102 of its writes failed (P8).

## Cause

Telling an overload from a loader takes 2.5 s, a coordinator without a backlog is not paced, and a slow follower's acknowledgements wait behind entries.

## What remains

[The amplifiers of overload](../overload-amplifiers.md#what-stands-in-the-way) has the measurements and the designs that were not built. A rate quota prevents the overload.

There is no deterministic test: the percentile depends on real CPU time and socket buffers, which the simulation does not model.
