# K1160: `recover` keeps an evicted copy as current

- **State:** fixed
- **Found by:** a model, by reading the planner for F10
- **Test:** `RecoveryKeepsNoEvictedCopyBehindClaimOfMove` in `tests/simulation/absent_replica_test.cc`; the simulation `eviction`

## Symptom

A replica was evicted, the target of a move claimed its region, and a second replica was lost before the target had joined. `recover` kept the evicted
copy as a current one, and its deleted rows returned.

## Cause

The claim replaces the eviction as the holder, and the planner takes the source of an unfinished move for current.

## Fix

Such a copy is outdated if its closed timestamp is below the purge horizon of another.
