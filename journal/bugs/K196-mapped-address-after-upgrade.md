# K196: Rows keyed by an IPv4-mapped literal cannot be read or deleted after an upgrade or a rollback

- **State:** fixed
- **Found by:** a model tester of clients
- **Test:** `tests/regression/upgrade/test_mapped_address_upgrade.py::test_mapped_address_keys_survive_upgrade_and_rollback`

## Symptom

A row is inserted on 0.4 with the key `'::ffff:10.0.0.1'`. After the upgrade, the same `SELECT` returns nothing, and an
acknowledged `DELETE` leaves the row. A row that 0.5 writes is not found after a rollback (BRIEF.8).

## Cause

The fix of K70 parses the literal to 4 bytes instead of 16 (`parse_inet` in `cql/types/scalar_text.cc`), also for
existing tables and while a rollback is possible.

## Fix

That part of K70's fix is undone, because unreachable rows are worse than the difference from Cassandra.

## Evidence

The test failed in 3 of 3 runs. Its `SELECT` finds the row before the upgrade.
