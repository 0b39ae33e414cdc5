# K359: A conditional write overtakes its connection's retried list edit

- **State:** fixed
- **Found by:** a model developer, from a lead in the code
- **Test:** `tests/regression/conditional_writes/test_retried_conditional_list_edit.py`

## Symptom

On the reference WAN and without a fault, the west acknowledges an append. One connection to Europe at once sends
`SET l[0] = 0, v = 2 IF v = 1` and `SET v = 3 IF v = 2`. The first is applied, and the second answers "not applied" with `v = 1` (P9.4).

## Cause

The edit carries the fingerprint of a stale local read, so the proposer rejects it and the coordinator proposes it again. As a
`kSubmittedWrite`, it has already released the next conditional write.

## Fix

A proposed edit is a `kSubmittedEdit` (`cql/query/list_access.h`). Later conditional writes wait for its answer if their rows and columns
overlap. An edit that has waited reads its lists again.

## Cost

Such statements of one connection run in turn, about five per second from Europe, and get `Overloaded` after 1.8 s. An existence test overlaps
every column of its row. The table shows one run of 4 s each, with synchronous threads on one connection and `IF EXISTS`.

| Load | Applied before | Applied with the fix |
| --- | --- | --- |
| 4 threads update one list by index | 13 of 13 | 20 of 20 |
| 16 threads do so | 13 of 36 | 8 of 35 |
| 8 do so, and 8 set another column of that row | 48 of 62 | 10 of 38 |
| 16 threads remove an absent value from one list | Not recorded | 8 of 35 |
| 16 threads edit their own rows of one partition | 144 of 144 | 144 of 144 |

## Evidence

It showed in 6 of 6 trials. The test passes with the fix.
