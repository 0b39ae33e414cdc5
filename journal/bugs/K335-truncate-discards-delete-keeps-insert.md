# K335: A TRUNCATE discards a delete but keeps the earlier insert

- **State:** fixed
- **Found by:** a model tester of the core
- **Test:** `tests/regression/truncation/test_generation_start.py::test_delayed_insert_loses_to_delete_during_truncate`

## Symptom

During a `TRUNCATE`, an `INSERT` is stamped and delayed. A `DELETE` of its row starts 100 ms later. All three succeed, and the row
exists (BRIEF.5, P9.1, P9.2). An `INSERT IF NOT EXISTS` needs no delay.

## Cause

`WriteExecution::precedes_generation` compares the generation's start with the arrival of a timely write, but with the version of a late one,
which includes the version lead. `ConditionalExecution::check_order` uses the version too. The later delete is thus discarded, and the insert is
kept. [K277](K277-truncate-tolerance-includes-lead.md) comes from the same comparison.

## Fix

Every truncation is dated by a bound on versions, and `precedes_generation` compares each write's version with it. For a timely statement,
`choose_removal_time` takes the version of a write that starts when the writes have stopped, so the bound also covers every delete that was
erased with the old store. The statement waits for that time ([K339](K339-truncate-discards-write-after-answer.md)). A truncation that release 0.4 coordinates or finishes keeps the
old comparison.

For the same reason, a delayed insert entered a table that was dropped and created again within the lead (11 of 12 trials). A timely `DROP`
of a table or keyspace now waits for the same bound ([K363](K363-delayed-drop-admits-insert.md)).

## Evidence

With a lead of 150 ms, it showed in 4 of 4 trials with the insert 5 ms after the `TRUNCATE`, and in 0 of 8 without the `TRUNCATE`. On the reference
WAN it showed beside 4 of 4 truncations, for deletes up to 55 ms after the insert.
