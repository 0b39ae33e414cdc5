# K47: A rollback of a move's source truncates a large row

- **State:** fixed
- **Found by:** a model tester of upgrades
- **Test:** `tests/regression/upgrade/test_large_row_releases.py`

## Symptom

The source of a move rolled back to 0.3 while it sent a row of 20 MiB, and 50 to 60 of its 80 elements were lost (P4.1).
A node of 0.3 never finished rebuilding such a row from 0.4.

## Cause

A shard's first chunk sent a record above 16 MiB in pieces, in every format. Release 0.3 cannot stage two pieces under
one key, and takes a cursor within a record for a key after it.

## Fix

The first chunk ends before such a record, and an unsplit record stays whole up to 63 MiB. Release 0.3 itself cannot send
one above 64 MiB. Before format 3, a receiver also ignores the replies of a source that has left this release, so the
transfer starts again. Digests never had such cursors before format 3, and the scrub reads the same chunks as snapshots.

## Cost

A source's rollback before format 3 repeats its running transfers, after about 15 s. A record above 63 MiB still travels
in pieces, and only a snapshot receiver of 0.5 notices a rollback within one; `docs/upgrade.md` names that limit.

## Evidence

Both tests failed without the fix and pass with it.
Both reproductions held in 3 of 3 runs. No test has a row above 63 MiB beside 0.3.
