# K57: A read is older than the preceding conditional result

- **State:** fixed
- **Found by:** model testers of request histories and of the catalog
- **Test:** `tests/regression/conditional_writes/test_conditional_order.py::test_read_is_not_older_than_a_refused_condition`

## Symptom

After a refused condition or a `SERIAL` read, the same node returned an older value (P5.1).

## Cause

The proposer's reads raised only its own node's read floor. For an applied write the coordinator covered the mutation, but not
what the condition had read.

## Fix

Before any result, the coordinator makes a strong read of the shard. If the proposer ran on the same node, a local read that shows
the decision suffices. A vector in the result would be faster, but a proposer of 0.4 sends none.

## Cost

One more round trip if another node proposes. No new format; it holds where the coordinator runs 0.5.

## Evidence

The test failed without the fix and passes with it. Each reproduction held in 3 of 3 runs. The `serial` simulation catches the
removal of the fix, which is a planted bug.
