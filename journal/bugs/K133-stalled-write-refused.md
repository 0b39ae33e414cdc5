# K133: A stalled write to a contended cell is refused without a fault

- **State:** impossible
- **Found by:** the busy clients test
- **Test:** `tests/regression/write_order/test_write_order.py::test_write_that_a_newer_one_has_overtaken_is_refused`, `tests/fault/test_client_clocks.py::test_burst_on_one_row_ends_with_its_last_acknowledged_write`

## Symptom

Saturated clients on 20 keys had 44 of 50,503 writes refused.

## Fix

None exists beside that of K4. Execution 1: the client stalls for 0.3 s after stamping. Execution 2: its clock steps
back by 0.3 s, it stamps and sends at once, and the clock returns. The bytes and arrival times are equal, and a write
that was acknowledged in between must win in the first and lose in the second. A longer version lead would only move the
limit.

## Evidence

`fault.write_pairs.busy_clients`, 15 s per case, with and without the WAN, at a load average of about 80: no refusal
among 510,322 single writes of processes, threads and bursts on 20 keys, and 24 among 3,122 overlapping logged batches
of 1 MB.

At load averages of 60 to 190 on 32 cores, where a probe saw scheduling delays above 60 ms, `tests/upgrade/test_roll.py` had 1 to 3 such
refusals among about 14,000 writes in 9 of 43 runs. Which process had stalled was not established. The two roll tests report that
error alone as this bug's expected failure.

The refusal is documented, and the first test asserts it.
