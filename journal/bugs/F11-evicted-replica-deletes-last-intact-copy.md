# F11: A returning evicted replica deletes the last intact copy of rows

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `DamagedPeersTest` in `tests/simulation/absent_replica_test.cc`; the simulation `eviction`

## Symptom

Both remaining replicas had a bad block with the same row. The evicted replica returned and deleted its intact copy, so `repair --accept-loss` lost the row.

## Cause

The deletion compared only vectors. The rebuild, which finds damage, starts after it.

## Fix

An outdated copy is deleted only once a covering replica has read the whole shard: its successor, or a peer on request (`IntegrityCheck`). That also finds
damage that nobody knew of, and covers old disks. `repair --accept-loss` merges the range's rows from the outdated copy ([K1250](K1250-accepted-loss-restores-system-records.md)). See [evicted-copies.md](../evicted-copies.md).

## Cost

The rebuild of an evicted or old copy starts after one local read of the shard on a peer, and up to one status interval. A peer of release 0.6 counts as
intact. The merged range may contain rows that were deleted during the outage, as the command says.
