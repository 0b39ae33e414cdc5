# K1470: After a `GRANT`, the Python driver discards a table of the keyspace

- **State:** fixed for the driver's default of two executor threads
- **Found by:** an intermittent test, which had been changed to one thread, and a second reader (a model) of that change
- **Test:** `tests/regression/cql/test_schema_listings.py::test_driver_learns_of_objects_that_precede_the_grant`

## Symptom

In 9 of 56 runs, the driver's metadata lacked a table of a keyspace that its role had just been granted (DRIVER.5). It fails every time if the driver's query of the keyspace is delayed by 0.5 s.

## Cause

The driver starts one task per event, in order, on two threads. `Metadata._update_table` and `_update_type` ignore an object whose keyspace has not been stored yet.

## Fix

The node sends `UPDATED` for the keyspace after `CREATED`. The driver merges only equal events, so both become tasks, and one has ended before a thread is free for a table.
Delaying the tables' events was rejected: the driver waits a random time of up to 2 s, and its query has no bound, so no delay would be certain.

## Cost

One more event per granted keyspace, so a `GRANT` on all keyspaces reaches the limit of 2,048 queued events earlier.

## What remains

By the driver's source, the race remains with more threads, and when another client creates a keyspace and a table within 2 s. Those events are the same as Cassandra's.
