# K196: Rows keyed by an IPv4-mapped literal cannot be read or deleted after an upgrade or a rollback

- **State:** open, not reached
- **Found by:** a model tester of clients
- **Test:** `tests/regression/test_mapped_address_upgrade.py::test_mapped_address_keys_survive_upgrade_and_rollback`
- **Known issue:** Release 0.5 and earlier releases store an `inet` literal such as `'::ffff:10.0.0.1'` as different keys. After an upgrade or rollback, reads and deletes by that literal miss the other release's rows. Bind the address, or use `blob_as_inet`.

## Symptom

A row is inserted on 0.4 with the key `'::ffff:10.0.0.1'`. After the upgrade, the same `SELECT` returns nothing, and an
acknowledged `DELETE` leaves the row. A row that 0.5 writes is not found after a rollback (BRIEF.8).

## Cause

The fix of K70 parses the literal to 4 bytes instead of 16 (`parse_inet` in `cql/types/scalar_text.cc`), also for
existing tables and while a rollback is possible.

## Evidence

The test failed in 3 of 3 runs. Its `SELECT` finds the row before the upgrade.
