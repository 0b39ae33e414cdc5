# F10: An evicted replica votes again, and returns deleted rows

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `EvictionCoversUnannouncedMove` in `tests/simulation/absent_replica_test.cc`; the simulation `eviction`

## Symptom

A move was returned to its source, which was cut off just then and evicted. After the heal it voted without a rebuild, and 501 of 1,000 deleted rows returned.

## Cause

Ranks order by move count first. The source had logged the new move count without announcing it, so it outranked its own eviction.

## Fix

An eviction supersedes every lower generation, whatever its move count (`Holder::evicts`). It also takes the higher move count, so that release 0.6
agrees. A move's target no longer takes an eviction for an earlier holder than the one that it has copied. [evicted-copies.md](../evicted-copies.md) has the options.

## Cost

None. A replica of release 0.6 still prefers the source; see [K1252](K1252-evicted-source-outranks-eviction-on-old-peers.md).
