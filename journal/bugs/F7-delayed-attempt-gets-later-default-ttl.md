# F7: An acknowledged row expires, because a delayed attempt gets a later default TTL

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `DelayedStatementTest.RepeatedWriteDoesNotGetLaterDefaultTtl`

## Symptom

An insert is acknowledged, the table gets a `default_time_to_live`, and a delayed attempt of the insert makes the row expire (TTL.1, P9.2).

## Cause

Every attempt was planned with the present default, and the later one can win the tie.

## Fix

The descriptor records the time of the last change. A write that needs the default is refused if its version is not above that time, and the cluster time has
passed its version. Before then, no attempt can have been acknowledged.

A write with a higher version overlaps or follows the `ALTER TABLE`, so either default is right for it.

## Cost

A write that is delayed across the change gets `WriteTimeout` without effect. No new format: release 0.6 preserves the field, but neither sets nor checks it.
