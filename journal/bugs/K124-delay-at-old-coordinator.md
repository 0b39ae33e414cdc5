# K124: A write that is delayed at a coordinator of release 0.3 undoes later writes

- **State:** fixed
- **Found by:** the Saltmere scenario
- **Test:** `tests/upgrade/test_old_formats.py`

## Symptom

During an upgrade, deleted rows returned (P9.1).

## Cause

Release 0.3 discards the timestamp, and assigns the version when it executes the write.

## Fix

None exists in a later release. Execution 1: an `INSERT` starts, a `DELETE` of its row starts a second later and is acknowledged,
and then a coordinator of 0.3 executes the `INSERT`. Execution 2: the `DELETE` is acknowledged, and then the `INSERT` starts and is
executed at once. Every other node receives the same bytes at the same times. P9 requires that the row is absent in the first, and
P6 that it exists in the second. Refusing both would end mixed operation (P4.3).

## Evidence

The test fails as expected.

## Release 0.6

It [runs only beside 0.5, in format 4](../one-previous-release.md), so no coordinator of 0.3 is in its cluster.
