# K140: A conditional write overwrites a plain write that it did not see

- **State:** fixed
- **Found by:** a model developer, from the code of conditional writes
- **Test:** `tests/regression/conditional_writes/test_conditional_order.py::test_condition_sees_a_plain_write_that_a_partition_delays`

## Symptom

Without a fault, a plain write of 'plain' overlapped `SET value = 'conditional' IF value = 'initial'`. Both succeeded, and 9 of 40
rows ended as 'conditional', which no order explains.

## Cause

The plain write had a version below the ballot, but had reached neither probed replica.

## Fix

A condition must also hold in a second strong read, which starts 50 ms after the clock passes the ballot.

For a slower write, the replicas report their highest promised ballot with their acknowledgements. If that exceeds the version,
`SlowWriteGuard` asks two acceptors for the partition's promise, and waits for that decision. The write gets `WriteTimeout` if a ballot
that may have missed it was applied, and a ballot has overwritten one of its cells. Its other cells still take effect.

Withholding an acknowledgement would stall the whole stream. Two variants failed the simulation's tests: assuming a promise after each
restart or move, and starting the second read only after the prepare, which made contended writes expire.

## Cost

Nine clients in three regions on one key: 0.39 s per write instead of 0.26 s, together with K57. A slow write in a shard with conditional
writes takes at least one more round trip, and every write one more allocation; neither was measured. Replicas of 0.4 report no ballot.

## Evidence

`test_condition_sees_a_plain_write_that_is_in_flight` failed without the second read and passes with it. The test with a partition
failed without the guard and passes with it.
