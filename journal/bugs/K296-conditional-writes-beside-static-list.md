# K296: Conditional writes and list edits without a common cell still run in turn, and most fail

- **State:** partly fixed
- **Found by:** a model tester of request order
- **Test:** `tests/regression/pipelining/test_static_list_edit_load.py`
- **Known issue:** If one connection alternates conditional writes and plain writes or list edits at about 20 per second, most conditional writes are refused without effect if they use a column of the others, or test the existence of their row. Use a connection for each kind.

## Symptom

On a healthy cluster with the reference WAN, one connection alternates `INSERT ... IF NOT EXISTS` of new rows and removals from
the partition's static list, at 20 statements per second. Most inserts get `Overloaded`, and many removals `WriteTimeout` (P13.3,
DRIVER.1). The same happens with a static condition beside list edits of distinct rows, and with different columns of one row.

## Cause

Since the fix of [K260](K260-conditional-writes-beside-list-edits.md), `MutationSet::make_row_accesses`
(`cql/query/mutation_set.cc`) names rows, but not columns. Every conditional write covers the static row, and a statement on static
columns covers the partition. These statements thus wait for each other, and a conditional write expires after 1.8 s.

## Fix

Each request has a mask of the columns that it writes or tests. A conditional and a plain write wait for each other only if their masks
overlap, which fixes these three loads. An existence test depends on every column of its row, so it still runs in turn with that row's
list edits. So do columns that share one of the 47 regular or 16 static bits. Since the fix of [K186](K186-pipelined-conditional-writes-reordered.md), that
applies to all plain writes; that rate follows from the timeouts, and was measured only for list edits. [No rule of waiting](../request-sequencer.md#what-no-rule-of-waiting-solves) removes it.

## Cost

A refuted condition fails if a later `UPDATE` of other columns may have created its row ([K446](K446-refutation-shows-later-row.md)).
It waits for earlier ones since [K444](K444-refutation-omits-null-columns.md).

## Evidence

In four runs of these three loads, 33 or 34 of 40 conditional writes and 15 to 20 of 40 list edits failed. With 32 synchronous
threads on one connection, 25 of 32 conditional writes failed in each load. Release 0.4 failed none of these 432 statements. With
regular columns of distinct rows, none of 144 failed.
