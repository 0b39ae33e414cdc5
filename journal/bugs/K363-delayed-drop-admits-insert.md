# K363: After a delayed DROP, a delayed insert enters the re-created table

- **State:** fixed
- **Found by:** a model tester of request order
- **Test:** `tests/regression/truncation/test_generation_start.py::test_delayed_insert_loses_to_delete_before_delayed_drop`

## Symptom

A `DROP TABLE` and an insert 180 ms after it are delayed. A delete of that row starts 20 ms after the insert and is acknowledged. The `DROP`
arrives, the table is created again, and then the insert arrives. Its row exists (P9.2, P9.6).

## Cause

The fix of [K335](K335-truncate-discards-delete-keeps-insert.md) lets `choose_removal_time` (`catalog/write_block.cc`) wait for the statement's
own version. The drop also erases the higher versions up to `removal_micros`, and the new table can start below them.

## Fix

A timely removal waits until the clock has passed its bound on the removed versions. That adds the version lead and the clock's uncertainty
to a `DROP`.

## Evidence

With a lead of 150 ms, it showed in 4 of 10 trials of one run. It showed in none of 60 with other gaps on an overloaded machine, and in
none of 70 with a `DROP` that was not delayed. The test failed in 4 of 12 runs.
