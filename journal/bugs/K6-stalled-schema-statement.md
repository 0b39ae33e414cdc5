# K6: A stalled schema statement undoes a later one

- **State:** partly fixed
- **Found by:** a model tester of the known issues
- **Test:** `tests/regression/truncation/test_delayed_statements.py::test_statements_stalled_by_partition_undo_nothing`, `tests/regression/truncation/test_delayed_statements.py::test_briefly_delayed_truncate_keeps_overlapping_write`, `tests/regression/truncation/test_delayed_statements.py::test_briefly_delayed_drop_keeps_overlapping_write`

## Symptom

After a partition of 3 s, a waiting `DROP TABLE` dropped the re-created table, and `GRANT` undid `REVOKE`. An `ALTER ROLE` that waited
for bcrypt undid a later one, and a delayed `CREATE` followed a later `DROP IF EXISTS` (P9.1, P9.5).

## Cause

The order was checked once, by a separate read, and only if the statement was already old when its execution began. A statement
without effect left nothing to compare with.

## Fix

Each descriptor records the latest start of an addition and of a removal, and the editor of the Paxos update compares them with the
statement's start. Statements that succeed without a change record their start too. A statement is also refused in a keyspace that was
created after it started. `TRUNCATE` and `DROP` are ordered against writes as in [K42](K42-failed-removal.md).

A plain age limit in the editor was rejected: it would fail statements that merely queue behind bcrypt or other additions.

From format 4 on, a `TRUNCATE` is cancelled if its table has a write that started over 200 ms after it. Its write block needs about
500 ms, so that limit alone would refuse every truncation under load. It therefore first sends an advisory write pause to the nodes that
cache the table. Paused writes enter the next generation. A lost pause can cancel the statement, but loses no write.

Since release 0.6, `DROP TABLE` and `DROP KEYSPACE` follow [the same rule](../removal-time.md). They were allowed 1.5 s.
`test_briefly_delayed_drop_keeps_overlapping_write` and `RemovalTimeTest.WriteAfterTheToleranceCancelsTheRemoval` cover both.

## Limits

A `DROP` that had blocked the writes used to override a `CREATE IF NOT EXISTS` that started up to 1.5 s after it. Since release 0.7 that statement waits for
the drop's outcome (`SchemaRaceTest.DropThatHasStoppedTheWritesDoesNotUndoALaterCreation`). It still overrides an `ALTER`, or a table's creation in the dropped keyspace,
which leaves the state of their order of starts. A stalled statement that conflicts with nothing takes effect whenever it is decided.

**Open:** a `CREATE IF NOT EXISTS` of an existing table or keyspace within 1 s of the last addition is not recorded. A `DROP` that stalls before its block can
therefore undo one that started up to 1.2 s later. No write that started over 200 ms later is lost. `SchemaRaceTest.StalledDropDoesNotUndoAnUnrecordedCreation` expects this.
Two fixes were rejected on reasoning. Recording each one lets clients that repeat it refuse every drop from a remote region, which needs over 200 ms to decide its block.
Treating the last addition as valid for 1 s refuses every such drop that directly follows a `CREATE`.

A third design was examined for release 0.7, and not built: record each creation, and let it wait during a drop's write pause, as writes do. Thousands of clients that start
with the same `CREATE IF NOT EXISTS` would then each wait for an agreement, and each revision of a keyspace restarts its tables' proposals.

## Cost

`DROP IF EXISTS`, `GRANT` and `CREATE IF NOT EXISTS` without effect take a Paxos update instead of a read. A dropped name that
never existed keeps a small row. It needs no new format; changes by nodes of 0.3 are not recorded.

On the reference WAN and a loaded machine, a `TRUNCATE` takes 1.4 to 2.3 s instead of 0.8 to 1.5 s, which can exceed the Java driver's
default timeout of 2 s. Of the increase, 550 ms are the wait for conditional writes before the search. The longest plain write
beside it took 1.7 s instead of 0.9 s, and reads wait too. Three of 31 conditional writes to one key got `Overloaded`, against none before.
A writing node that gets the pause over 200 ms late makes the `TRUNCATE` fail with `WriteTimeout`.

## Evidence

The other five tests of the file failed without the fix, and pass with it. The reproduction held in 3 of 3 runs.

`test_briefly_delayed_truncate_keeps_overlapping_write` fails without the pause and the lower limit, and passes with them. Without a fault, 16 of 16
truncations succeeded beside plain writes, conditional writes and logged batches; `test_truncate_succeeds_under_write_load` covers the
first. The simulations pass no statement to a removal, so they do not exercise the pause.
