# K1560: Definition copies and keyspace floors stay in all shards after a drop

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `FenceCollectorTest` in `tests/unit/catalog/fence_collector_test.cc`

## Symptom

Three `ALTER TABLE ADD` of a type of 0.8 MB left about 1 GB on each of three nodes, also after `DROP KEYSPACE`. Each dropped keyspace also kept a floor in every shard and event loop.

## Cause

The fence collector removed only the floors of tables.

## Fix

It also removes the copies whose table, keyspace or type was dropped ([K1682](K1682-collector-removes-copies-of-lost-tables.md)). The descriptors are read after the copies, and ids are never used again. A type's name can be, so that
tombstone covers only the revision that was listed. A keyspace's drop writes a fence with its id, which marks its floor.

A role's floor stays: `recover` uses it to name a role whose drop was lost.

## Cost

One more write to every shard per dropped keyspace. The copies go after about four minutes, and those of a type after up to fifteen. A live column's copy still has its whole types.
