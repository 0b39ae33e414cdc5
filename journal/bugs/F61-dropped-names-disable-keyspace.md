# F61: Dropped table names disable a keyspace for good

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `DroppedNamesTest` in `tests/unit/catalog/dropped_names_test.cc`, the simulation's scenario `catalog`

## Symptom

With 130,000 dropped names, `CREATE TABLE` and `DROP KEYSPACE` timed out for good, and a superuser's driver could not connect (P8.3).

## Cause

Every listing paged through all names that were ever proposed, 1,000 per WAN round trip, and a keyspace's drop ran Paxos for each.

## Fix

Replicas omit dropped names, and skip their ranges without reading them ([design and figures](../dropped-names.md)). That covers keyspaces and roles too.
The acceptors list up to 24,000 names per call, and a keyspace's drop reads 1 MiB of tables per page.

## Cost

It needs format 6. Each name keeps its small rows, and the first listing after a restart reads them.
