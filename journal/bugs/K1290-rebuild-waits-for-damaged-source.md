# K1290: A rebuild waits 15 s for its damaged source

- **State:** fixed
- **Found by:** a model, when it gave `RebuildTurnsToIntactSource` the limit of [K300](K300-damaged-snapshot-source.md)
- **Test:** `RebuildTurnsToIntactSource` in `tests/simulation/absent_replica_test.cc`

## Symptom

An evicted replica whose nearer peer had a damaged range took 17.3 s to be rebuilt. K300 permits 10 s, because recovery can need three
snapshots in turn within the 30 s of P2.1. Since replicas are evicted, a long outage can end in a rebuild instead of a catch-up.

## Cause

K300 shortened the first attempt only for a catch-up, because a rebuild could not change its source until K1168.

## Fix

The first attempt of a rebuild has the same timeout: 2 s after a lost request, or as long as it had made progress.

## Cost

If a source stalls, a rebuild can repeat up to 12 s of a shard's copy once. No format change.
