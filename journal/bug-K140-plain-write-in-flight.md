# K140: A conditional write overwrites a plain write that it did not see

- **State:** partly fixed
- **Found by:** a model developer, from the code of conditional writes
- **Test:** `tests/regression/test_conditional_order.py::test_condition_sees_a_plain_write_that_a_partition_delays`
- **Known issue:** If a fault delays a plain write, an overlapping conditional write can overwrite it without its condition seeing it, and both succeed. Make all writes to such a cell conditional.

## Symptom

Without a fault, a plain write of 'plain' overlapped `SET value = 'conditional' IF value = 'initial'`. Both succeeded, and 9 of 40
rows ended as 'conditional', which no order explains.

## Cause

The plain write had a version below the ballot, but had reached neither probed replica.

## Fix

A condition must also hold in a second strong read, which starts 50 ms after the clock passes the ballot.

A plain write that takes longer keeps its low version, as P9 requires, and is still acknowledged. Replicas would have to withhold
their acknowledgement of a plain write below a promised ballot. That changes every write, and was not attempted.

## Cost

Nine clients in three regions on one key: 0.39 s per write instead of 0.26 s, together with K57. No new format.

## Evidence

`test_condition_sees_a_plain_write_that_is_in_flight` failed without the second read and passes with it. The test with a partition
still fails.
