# K1621: `archive --once` exits with 0 although a new keyspace's first writes are not archived

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `NewKeyspaceTest` and `ArchiverTest.SelectedKeyspaceThatLivesBetweenTwoRoundsIsArchived` in `tests/unit/cli/archiver_test.cc`

## Symptom

`restore --at` refused a time of a keyspace that was created after a round, and no gap had been reported (PITR.4). Its first history had expired, or would have within 50 s,
or it had lived between two rounds of `--keyspace`.

## Cause

Only a dropped keyspace had the rule that a creation after an earlier round starts the series. With `--keyspace`, the end of the last search was not kept.

## Fix

Live and dropped keyspaces share that rule, so expired history is a gap. With `--keyspace`, the search continues from the latest round of that name's series.

## Cost

None.
