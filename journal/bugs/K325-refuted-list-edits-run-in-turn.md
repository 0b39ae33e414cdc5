# K325: Refuted conditional list edits make most conditional writes of their partition fail

- **State:** partly fixed
- **Found by:** a model tester of request order
- **Test:** `tests/regression/pipelining/test_refuted_list_edit_load.py`
- **Known issue:** If one connection alternates applied conditional writes and refuted conditional list edits by value or index that depend on the same cell or on the existence of the same row, at 10 per second or more, most get `Overloaded`. An edit without a clustering key depends on all rows. Send fewer at once.

## Symptom

On a healthy cluster with the reference WAN, 16 synchronous threads share a connection. Each runs `SET l[0] = 1 ... IF EXISTS` on its
own row of one partition, and half of the rows exist. Most statements get `Overloaded` (P13.3, DRIVER.1). So do
`INSERT ... IF NOT EXISTS` statements that alternate with refuted list edits of other rows.

## Cause

Since the fix of [K270](K270-conditional-index-precedes-append.md), `ListAccess::depends_on` (`cql/query/list_access.h`) makes a
`kRefutedWrite` wait for the answer to each earlier `kSubmittedWrite`, and a `kConditionalWrite` for the answer to each earlier
`kRefutedWrite`. All conditional writes of a partition share the access to the static row and the row marker bit. They thus run
in turn whatever their rows and columns, and expire after 1.8 s.

## Fix

A refuted edit waits only for the earlier writes that can change its result (`make_refuted_accesses`): those to its rows, and to the static
row if it uses a static column. If its rows have a selected cell, it waits only for writes to its columns.

With a common column, 64 of 80 statements still fail at 20 per second. The edit must follow the earlier write, or K270 returns, and the
next write must follow the edit, which may yet apply. A proposer that resolves list edits itself could decide them in one round; that was not attempted.

## Cost

A refuted edit can be answered before an earlier conditional write of its connection to other cells of the partition.

## Evidence

| Load | Failed | Failed before the fix of K270 |
| --- | --- | --- |
| 8 threads for 5 s | 0 of 39 | 0 of 107 |
| 16 threads | 36 of 48 | 0 of 192 |
| 32 threads | 55 of 66 | 0 of 376 |
| Alternating, 10 statements per second | 31 of 60 | 0 of 60 |
| Alternating, 20 statements per second | 42 of 60 | 0 of 60 |
| The same with a list assignment instead of the edit | 0 of 60 | 0 of 60 |
