# K1561: The name of a dropped keyspace with thousands of tables stays taken for minutes

- **State:** open
- **Found by:** a measurement at ten times the usual size
- **Test:** `DelayedChangeTest.KeyspaceRecreationTimeIsIndependentOfTableCount`

## Symptom

`DROP KEYSPACE` answers in 0.1 to 3 s, and the keyspace is gone for all statements. But a `CREATE KEYSPACE` of that name was unanswered after 60 s with 9,900 tables on the
reference WAN, and succeeded after 387 s with 30,000 tables on three busy cores. After a failure of the coordinator, that exceeds the 12 s of P3.6.

## Cause

The name is freed after each table has had two decisions and a fence in all 256 shards, 64 tables at a time, and `CREATE KEYSPACE` first finishes the drop.

## Fix

Not attempted. Freeing the name first needs another record that tells the replicas which tables remain to be dropped.

## Cost

None yet.
