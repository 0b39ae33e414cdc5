# K1240: A repeated `CREATE KEYSPACE IF NOT EXISTS` postpones an interrupted change of a type

- **State:** fixed
- **Found by:** a tester (a model) of the fixes of F1 and F15
- **Test:** `SchemaRaceTest.RepeatedCreationDoesNotPostponeAnInterruptedTypeChange`

## Symptom

After the crash of the coordinator of a `DROP TYPE` or `ALTER TYPE`, one such creation every 2 s kept it unfinished. `CREATE TABLE` with the type still got `Invalid` after 30 s (P3.6). Release 0.6 has this too.

## Cause

`UpdateResumer::check_register` takes any new revision for progress, and each recorded creation is a revision. By the code, that also postpones the publication of an index and the release of a backfill table.

## Fix

A replica also finishes an operation, or pending steps, whose id is the same as at its previous check.

## Cost

Beside such statements that takes two checks, up to 9 s at the second replica.
