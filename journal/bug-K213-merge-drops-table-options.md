# K213: A merge drops the returning copy's table options if the other side changed the table in any way

- **State:** open, not reached
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/test_merge_of_catalog_histories.py::test_removed_default_ttl_stays_removed`
- **Known issue:** A merge silently drops a returning copy's `ALTER TABLE ... WITH` if any schema statement has touched that table since, even `CREATE TABLE IF NOT EXISTS`. A removed default TTL then still expires new rows. Repeat such statements.

## Symptom

The returning copy had removed a default TTL. The serving side added a column, or only ran `CREATE TABLE IF NOT EXISTS`.
After the merge, new rows get the removed TTL. The command prints no note, although it "combines the changes of both
sides" (RECOVER.3, P11.1).

## Cause

`merge_table` (`src/catalog/history_merge.cc:158`) takes the returning options only if the serving descriptor has no
update at all. `merge_keyspace` has the same condition.

## Evidence

The promise was broken in 3 of 3 runs.
It held in the control: no statement on the serving side.
