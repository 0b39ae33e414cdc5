# K8: Damage to every copy of the last entry goes unnoticed

- **State:** fixed
- **Found by:** a model tester of the known issues
- **Test:** `tests/regression/damage/test_truncated_logs.py::test_damaged_last_entry_is_not_lost_silently`

## Symptom

All nodes crashed 50 ms after a write, and one bit of it flipped in each log. `QUORUM` returned the previous value, against
P12.6.

## Cause

A damaged group without a successor counted as a torn write, and an idle log wrote that successor only after seconds.

## Fix

An idle log is sealed after 20 ms, each seal indexes the entries before it, and the boot record holds the synced position.
The shard waits for `recover`. [damage-repair.md](../damage-repair.md#the-last-seconds-of-the-log) has the options, and shows
that a tail erased after a power loss of all replicas cannot be detected.

## Cost

12 bytes per entry. Two replicas with unindexed gaps wait for `recover`, even if they have lost nothing.

## Evidence

The test returns the previous value on release 0.4, and passes now.
