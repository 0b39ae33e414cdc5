# K1544: One tenant can use up a node's limit on indexes

- **State:** partly fixed; beyond its share, a keyspace's own queries scan
- **Found by:** a review of the known issues (a model)
- **Test:** `SecondaryIndexTest.KeyspaceWithTooManyIndexesLeavesRoomForAnother`; the expected failure is `SecondaryIndexTest.RestartKeepsOlderIndexOfKeyspaceWithTooManyIndexes`

## Symptom

Once one tenant had about 4,000 indexes, other tenants' new ones got no entries, and a restart could remove the entries of their older ones (L19).

## Cause

The [limit](K788-many-indexes.md) was one count for all tables.

## Fix

A table's definitions name its keyspace, and each keyspace has [a share](../tenant-shares.md#bytes) of the limit.

## Cost

One keyspace gets two thirds of the limit. A table whose indexes release 0.6 last changed has a share of its own.
