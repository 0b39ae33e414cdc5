# K373: A successful edit that takes its lists above the read limit gets `WriteTimeout`

- **State:** fixed
- **Found by:** a model tester of recent fixes
- **Test:** `tests/regression/lists/test_list_edit_at_size_limit.py`

## Symptom

Without a fault or a conditional write, one statement replaces an element by a larger one in 100 rows. The edit that takes the lists above
their share of the row limit is applied, but gets `WriteTimeout` instead of success or an error that names the limit (P1.6, CQL.2).

## Cause

The second read of [K327](K327-slow-removal-of-absent-value.md) includes the edit's own changes, but has the limit of the first.
`WriteExecution::may_have_stale_selection` takes `kOversizedResult` for a stale selection.

## Fix

A [reservation](../reservations.md) replaces the second read.

## Evidence

The 24th edit of 5,000 bytes timed out, and the 25th got the error that names the limit. Before the fix of K327, the 24th succeeded.
The test failed in 10 of 10 runs, and passes with the fix.
