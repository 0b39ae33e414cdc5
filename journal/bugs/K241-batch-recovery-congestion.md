# K241: On a narrow WAN, the recovery of logged batches still stops writes indefinitely

- **State:** fixed
- **Found by:** a model tester of the core
- **Test:** `tests/regression/batches/test_batch_recovery_congestion.py`, `tests/simulation/paced_recovery_test.cc`

## Symptom

On links of 20 Mbit/s, a node is cut off for 2 s while it coordinates 200 logged batches, with 200 KB of values in all. From
27 s after the heal until the trial ended at 106 s, no write through any node succeeded, and the batches stayed at 8,750 of
10,000 rows (BATCH.2, BRIEF.4). This is K94 again. During a similar trial, `tidemark status` said "Healthy".

## Cause

By a reading of the code, the window of `PacedShardClient` (`batch/paced_shard_client.cc`) is a fixed 128 KiB per loop, and counts
only mutation bytes. It admits thousands of probes and small parts, each of which is hedged to three origins and resent once the
links queue. One failed probe makes `recover_batch` start again, without a backoff. A node without other load hedged 2,000 writes
per second.

The removals of intents bypassed the window, and every loop of every region resolved the same batches while they waited.

## Fix

The window counts 256 bytes of overhead per write, and includes removals. It starts at 8 KiB, grows by as much per round trip up
to 128 KiB, and is halved when a write takes 200 ms more than the fastest one. After a timeout it admits one write at a time.
An abort counts as running until its removals end, and an undecided attempt for another three times its duration.
A loop starts another batch with a probability that falls with the square of its backlog.

## Cost

Recovery needs 15 round trips to reach its former window, and sends at most about 400 writes per loop at once. After a timeout,
a loop's other batches wait behind the failing write, and an undecided batch waits up to 15 s before that loop tries again. No format changes.

## Evidence

With a wait of 45 s, the test failed in 2 of 2 runs, and passed in 2 of 2 with `UNLOGGED` batches. With 100 batches of 50 KB, none
was applied and 80% of writes failed, in 2 of 2 trials.

At 100 Mbit/s, 500 batches of 100 rows stopped most writes in 1 of 2 runs with 16 loops. With 4 loops, all 6 trials at 50 or
100 Mbit/s recovered.

With the fix, all 10,000 rows of the first test's workload existed 22 s after the heal. A first attempt, whose window never fell
below 8 KiB, left the links saturated in 2 of 4 trials with batches of 50 KB. The final one recovered in 5 of 5, within 19 to 42 s,
and in one trial with 16 loops. The failed writes before that are K250.
