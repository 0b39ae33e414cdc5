# K1200: After a partition of over 60 s, the drivers of the region never learn of its schema changes

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `IsolatedWatcherTest` in `tests/unit/catalog/cache_test.cc`

## Symptom

75 s after the heal, a connected Python driver still had a dropped table, and lacked a new table and a new column.

## Cause

A coordinator resends an event to an unreachable replica for 60 s. A watch renewed only at its nearest replica, which answered throughout, so it never asked the others
for the events that they retain.

## Fix

A listener gets every event or a gap, and a gap closes the connection, so that the driver reloads the schema. A watch renews at two replicas, and advances its replay time
only then. It reports a gap if that time is older than the retention, if its first renewal had no quorum, or if a replica has evicted events of that time.
The gap is reported after the heal, when the driver can read the current schema.

Sending `CREATED` events again, as after a grant, would leave dropped tables in the driver. Events are volatile, so a replica also reports for how long it has
served the shard. A watch that was cut off for longer than a coordinator repeats an event reports a gap if that is less than its replay time. A replica of release 0.6 reports nothing.

## Cost

Each watch makes a second call every 10 s, to another region. A watch of all keyspaces does so for each of the 256 shards.
