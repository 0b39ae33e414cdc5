# F17: After `recover`, `DROP KEYSPACE` leaves a table

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `tests/unit/catalog/lost_votes_test.cc`

## Symptom

As in [F16](F16-drop-misses-table-without-votes.md), without damage.

## Cause

The only kept copy had missed the votes for the table's creation. Catch-up transfers the published record, but no acceptor row.

## Fix

That of F16.
