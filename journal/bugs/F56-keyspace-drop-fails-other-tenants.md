# F56: One `DROP KEYSPACE` of thousands of tables fails other tenants' writes

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `JournaledStoreTest.ReclaimsABurstOfDropsInBoundedBatches`

## Symptom

While a keyspace of 3,000 tables was dropped at a limit of 256 MiB, 6 to 20% of another tenant's writes got `Overloaded` (P8.3).

## Cause

Each of a table's 256 fences sealed a write buffer, queued a removal and added a flush waiter, without a bound. The sealed buffers overloaded the store.

## Fix

A bounded queue reclaims dropped stores in batches of one shard ([design and figures](../dropped-stores.md)).

## Cost

After a burst of drops, the disk space returns when the queue reaches it, and a drop intent can take two flushes to close.
