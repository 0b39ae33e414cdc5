# K361: A CREATE TABLE above the quota repeats its proposal for 3 s

- **State:** fixed
- **Found by:** a model tester of request order
- **Test:** `tests/regression/tables/test_table_quota_beside_type_creation.py`

## Symptom

Forty `CREATE TABLE` and ten `CREATE TYPE` statements run concurrently in a keyspace with `max_tables = 10`. The refusals (QUOTA.1) take 3 s
and over two CPU seconds.

## Cause

Since the fix of [K340](K340-keyspace-changes-starve-tables.md), a validated proposal carries the maximum `parent_revision`.
`handle_reply` (`catalog/paxos/register_update.cc`) stores that as `exceeded_parent_revision_`, so `run_updater` never recognizes the refusal.
By a reading of the code, the coordinator proposes again without a backoff until `UpdateResumer` settles the revision.

## Fix

The coordinator records the revision of the keyspace from which it derived a proposal, rather than reading it from the request. That costs nothing.

## Evidence

Without a WAN, 8 of 8 trials took 3.1 to 3.2 s. Before that fix, 8 trials took 0.2 to 1.5 s.
