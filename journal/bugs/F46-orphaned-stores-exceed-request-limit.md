# F46: `recover --drop-orphaned-stores` fails for 80 tables

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `tests/regression/recovery/test_stores_of_lost_descriptors.py::test_many_orphaned_stores_are_dropped`

## Symptom

Every attempt ended with "body limit exceeded" or a reset connection, so `verify` never passed again.

## Cause

One request held a fence for each table and shard.

## Fix

One request per store. The reply of `/v1/node/copy-catalogs` also grew with tables times shards, towards its limit of 160 MiB. It now ends after 4 MiB or 5 s, and names the remaining shards.
No test reaches that size. The command still holds all copies' lists of stores in memory.

## Cost

One WAN round trip per orphaned table.
