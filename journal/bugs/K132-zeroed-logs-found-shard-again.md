# K132: Three replicas with zeroed logs serve their shard as empty

- **State:** fixed
- **Found by:** an attempt to fix K7
- **Test:** `tests/fault/test_zeroed_logs.py`

## Symptom

Replicas that had lost all records before their first flush founded the shard again (P12.2).

## Cause

A gap in the log did not count for a replica of which no record remained.

## Fix

It counts for every shard of the loop, so the replicas wait for `recover`. [audit-0.4.md](../audit-0.4.md#new-workloads) has the
attempt that showed it.
