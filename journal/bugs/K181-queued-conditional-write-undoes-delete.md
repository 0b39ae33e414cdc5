# K181: A queued conditional write undoes a delete that started 290 ms later

- **State:** fixed
- **Found by:** a model tester of write order
- **Test:** `tests/regression/conditional_writes/test_queued_conditional_write.py::test_queued_conditional_write_keeps_later_delete`

## Symptom

On a healthy cluster with the reference WAN, clients in the west run conditional writes on different rows of one partition. A
delete through Europe starts 130 to 290 ms after one of them. Both succeed, and the deleted cell keeps its value (P9.1,
P9.2). `docs/conditional-writes.md` gives a limit of 50 ms.

## Cause

The ballot is at least the version of the round's newest operation, so it can exceed that of a delete in flight.
`Round::check_write_order` (`serial/round.cc`) searches only after the first strong read, which misses the delete. After
the second read, `validate_conditions` checks the conditions again, but not the order.

## Fix

`Round::validate_write_order` repeats the search after the second strong read, and refuses an operation that would undo a later
write below the ballot. A plain write that a fault delays beyond that read is still missed (K140).

## Cost

A second search of the written rows for each applied conditional write, without a quorum round trip. No format or protocol change.

## Evidence

It occurred in 3 of 493 trials on a shared partition with random pairs of regions, and in 0 of 413 with one partition per
trial.
The test found 6, 2 and 3 undone deletes of 982 in three runs.

Those runs preceded the fix. With it, the test passed in 13 of 13 runs on a busy machine, while a build without it undid 5 deletes.
The 300 seeds of the `serial` scenario pass, and its planted bugs are caught.
