# K631: A series of schema changes fails a concurrent write

- **State:** fixed
- **Found by:** the cluster suite
- **Test:** `FinalizedSchemaRaceTest.SeriesOfAlterationsPausesForWrites`, `tests/fault/test_schema_propagation.py::test_changes_fail_no_concurrent_write`

## Symptom

East adds eight columns in turn, each in 400 ms. An append in europe gets "The table is being changed, dropped or truncated repeatedly":
in 2 of 12 runs, and in 12 of 12 with a version lead of 30 ms.

## Cause

Each change fences the write, which then reads the schema again and is repeated, at most five times. Probably that takes as long as one change, so the
next one fences it again. This was not traced.

## Fix

The limit is 32 repetitions, so a write outlasts a series until it is 7 s old. And at every twelfth revision, an alteration waits until the previous one is 1 s old, which
lets the late writes finish. Since [K1680](K1680-paused-alterations-are-reordered.md), only a column addition waits before its decision; [K1681](K1681-concurrent-option-changes-never-pause.md) has the other alterations.

| 15 s of `ALTER TABLE ADD` from east, eight writers in europe | Failed writes | Slowest write | Alterations |
| --- | --- | --- | --- |
| One client, without the pause | 5 of 208 | 7.3 s | 58 |
| With it | 0 of 337 | 3.4 s | 48 |
| Four clients, without | 6 of 115 | 7.2 s | 112 |
| With it | 0 of 363 | 2.0 s | 75 |

A write that an added column does not affect should need no repetition at all. That takes a second floor per table, with its own broadcast, and was not built.
A pause at fixed times was rejected, since it would delay one in three of the statements that directly follow another.

## Cost

A series of alterations of one table is 17 to 33% slower (one run each, above).
