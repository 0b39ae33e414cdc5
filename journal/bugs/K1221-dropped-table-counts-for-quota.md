# K1221: `CREATE TABLE` exceeds the quota after an acknowledged `DROP TABLE`

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `RoundTripTest.DroppedTableDoesNotCountOnLaggingProposer`

## Symptom

In a keyspace at `max_tables`, a creation through east just after a drop through west got `Invalid` (P11.1).

## Cause

The proposer counted the tables in its own replica, and its refusal was final. A drop that returns early made the window common, but any lagging
proposer had it.

## Fix

A count that would refuse a creation is repeated with a strong read.

## Cost

A refused creation reads the keyspace twice.
