# K106: A backup with many narrow rows, or a role with many grants, cannot be restored

- **State:** fixed
- **Found by:** a model tester of backup
- **Test:** `tests/regression/backup/test_restore_of_narrow_rows.py::test_shard_with_many_narrow_rows_is_restored`, `tests/regression/backup/test_restored_roles.py::test_role_with_many_grants_is_restored`

## Symptom

On the reference WAN, a restore of 210,000 partitions of one shard, or of 700 grants of one role, failed (BACKUP.9).

## Cause

A block had to be written within one deadline of 25 s, and each retry started it again. Up to 512 Paxos updates competed
for the role's one register.

## Fix

After 5 s a node returns its offset in the block, and the command continues from it. The grants of a role are made one
at a time, without those that it has. A missing role without a password is created with its grants.

## Cost

Other roles get about three grants per second on the reference WAN.

## Evidence

The tests failed without the fix and pass with it. Each reproduction held in 3 of 3 runs. With one grant at a time, the
reproduction with 700 grants held once, in 253 s.
