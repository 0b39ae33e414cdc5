# K329: A write that waits for a DROP blocks conditional writes to other tables

- **State:** fixed
- **Found by:** a model tester of request order
- **Test:** `tests/regression/pipelining/test_conditions_behind_held_writes.py`

## Symptom

Those requests take 1.6 to 2.4 s instead of under 0.4 s (P4.3). It is a regression from the fixes of K263 and K276, which stay because
those bugs lost acknowledged writes.

## Cause

By a reading of the code, the held write has declared no accesses, so `ListSequencer::try_start_accesses` makes every edit wait for it.

## Fix

A request declares its tables to `ListSequencer` before it waits for a schema change, also one that waits for a `CREATE`. An edit waits
for a request without accesses only if they have a table in common.

## Cost

A held batch still delays the conditional writes and list edits in all of its tables.

## Evidence

The conditional write got `Overloaded` in 3 of 3 trials on the reference WAN, and in none of 3 before `bdc3be7`.
