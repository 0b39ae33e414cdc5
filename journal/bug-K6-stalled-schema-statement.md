# K6: A stalled schema statement undoes a later one

- **State:** partly fixed
- **Found by:** a model tester of the known issues
- **Test:** `tests/regression/test_delayed_statements.py::test_statements_stalled_by_partition_undo_nothing`
- **Known issue:** A `TRUNCATE` or `DROP` that is still running can remove a write that started up to 1.5 s after it, not 250 ms. Wait for its answer or 1.5 s before writing.

## Symptom

After a partition of 3 s, a waiting `DROP TABLE` dropped the re-created table, and `GRANT` undid `REVOKE`. An `ALTER ROLE` that waited
for bcrypt undid a later one, and a delayed `CREATE` followed a later `DROP IF EXISTS` (P9.1, P9.5).

## Cause

The order was checked once, by a separate read, and only if the statement was already old when its execution began. A statement
without effect left nothing to compare with.

## Fix

Each descriptor records the latest start of an addition and of a removal, and the editor of the Paxos update compares them with the
statement's start. Statements that succeed without a change record their start too. A statement is also refused in a keyspace that was
created after it started. `TRUNCATE` and `DROP` are ordered against writes as in [K42](bug-K42-failed-removal.md).

A plain age limit in the editor was rejected: it would fail statements that merely queue behind bcrypt or other additions.

## What remains

P9.1 gives schema statements 250 ms. A removal needs about twice that to stop the writes from the farthest region, without any
fault, and is allowed 1.5 s. A write that starts in between overlaps the statement and is removed.
`test_briefly_delayed_truncate_keeps_overlapping_write` shows it. A limit of 250 ms would refuse every removal of a table that is being
written. Keeping such writes needs a truncation by version in the store, which was not attempted.

A stalled statement that conflicts with nothing still takes effect after more than the 1.5 s of P9.5. A `CREATE IF NOT EXISTS` of a table
or keyspace within 1 s of the last addition is not recorded.

## Cost

`DROP IF EXISTS`, `GRANT` and `CREATE IF NOT EXISTS` without effect take a Paxos update instead of a read. A dropped name that
never existed keeps a small row. It needs no new format; changes by nodes of 0.3 are not recorded.

## Evidence

The other five tests of the file failed without the fix, and pass with it. The reproduction held in 3 of 3 runs.
