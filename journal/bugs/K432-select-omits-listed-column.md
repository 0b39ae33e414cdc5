# K432: `SELECT *` omits a column that `system_schema` has shown on the same node

- **State:** fixed
- **Found by:** a model tester of release 0.5, as a lead
- **Test:** `CacheTest.LoadUsesWhatAListingOfItsNodeHasShown` in `tests/unit/catalog/cache_test.cc`

## Symptom

While another client's `ALTER TABLE ADD` runs, a node lists the column and then answers `SELECT *` without it (P5).

## Cause

Listings read the catalog strongly and bypass the cache. A change is visible to them from its decision on, but reaches the cache only with
its notification, at least one link delay later.

## Fix

Every keyspace and table that a listing returns invalidates the node's earlier cached revisions, before the listing is answered.

## Cost

A listed name that has ever changed and is not cached leaves a marker of about 300 bytes in the cache, within its limit.

## Evidence

The test drops the notifications. Without the fix, its loads return the old table and the old keyspace.
