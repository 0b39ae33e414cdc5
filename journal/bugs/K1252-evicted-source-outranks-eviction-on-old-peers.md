# K1252: An upgraded evicted replica votes again beside two peers of release 0.6

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `EvictedSourceNeverAnnouncesHolderThatOutranksEviction` in `tests/simulation/absent_replica_test.cc`

## Symptom

[F10](F10-evicted-replica-votes-again.md) remained in 2 of 7 runs if only the evicted node was upgraded: 501 of 1,000 deleted rows returned.

## Cause

If the source's status arrived first, both peers replaced the eviction by its higher move count, and it never heard of the eviction.

## Fix

In format 5, a replica that has adopted a move in place omits its own holder from a status, unless the recipient has reported within the status timeout that it
knows no eviction. It therefore hears of an eviction first, and then announces that with the higher move count.
[evicted-copies.md](../evicted-copies.md) has the options.

## Cost

In format 5, a peer that has missed the move learns of it one status later.
