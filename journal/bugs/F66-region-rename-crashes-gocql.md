# F66: `region rename` crashes the gocql applications of the other regions

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `RoleChangeTest.RenamedRegionIsAnnouncedForEachKeyspaceAndKeepsItsFormerName`, `tests/fault/test_region_replacement.py`

## Symptom

At the end of the runbook for a lost region, gocql panicked with "token map different size to token ring" (REGION.2).

## Cause

gocql 1.7 panics if a keyspace has as many regions as the ring, but lacks one of them (`topology.go`). It keeps a keyspace until an event names it, and the rename sent none.

## Fix

An event alone would move the panic to the rename, since gocql also keeps each node's first region. So a member records its region's former names, and
`system_schema.keyspaces` reports them beside the current ones while that member exists. That covers every ring that a driver can have meanwhile.

The rename sends `UPDATED KEYSPACE` for each keyspace of a connection's role, and so does a registration while a renamed node is down. They go in bursts of 100, since gocql
discards events beyond 1,000 without a pause.

## Cost

A role on all of 4,000 keyspaces needs 90 s for its events. A client without any control connection from the rename to the removal of the lost nodes still panics, and so
does one whose control node runs release 0.6, or if that release ran the rename.
