# F45: One unacknowledged write of an evicted node makes `recover` refuse

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `VoidedEntryDoesNotFreezeEvictedCopy` in `tests/simulation/absent_replica_test.cc`; the simulation `eviction`

## Symptom

After an eviction and the loss of a second node, `recover` froze the evicted copy, and the shards stayed without a quorum.

## Cause

An outdated replica adopted no seal, so it reported its voided entries as writes that the survivor lacks.

## Fix

An evicted replica adopts the seal, which arrives in the same status as the eviction. [evicted-copies.md](../evicted-copies.md) says why not every outdated one does.

## Cost

None. A copy that never hears of its eviction, because a move's claim or a recovery has replaced it, still needs an export.
