# K1702: After a change of the default TTL, a logged batch conflicts with the next write of its connection

- **State:** fixed
- **Found by:** the `cql` simulation, in 2 of 4,340 fresh seeds
- **Test:** `DefaultTtlChangeTest.BatchSucceedsBeforeNextWriteOfItsConnection`

## Symptom

Within 10 s of an `ALTER TABLE ... WITH default_time_to_live`, a client pipelines a logged batch and a write of one of its cells. The batch gets `WriteTimeout` after a second, without effect and without any fault.

## Cause

The fix of [K1642](K1642-waiting-attempt-gets-new-default-ttl.md) checks such a batch as a late write, because it has waited for its reservation. That check covers the following microsecond, which is the driver's next timestamp.
A later write of the same connection is no conflict, but the event loop looked for it only among the writes that it had sent beside a late one. This one was sent while the batch still counted as timely.

## Fix

The loop also looks among its timely writes, for one of the same connection with a higher clock reading. Collections needed [K1806](K1806-batch-conflicts-with-next-assignment.md).

## Cost

None. A write of another connection in that microsecond still conflicts. [K1795](K1795-batch-with-history-is-refused.md) remains in a keyspace with a history.
