# K277: A TRUNCATE discards a write that starts over 250 ms after it

- **State:** fixed
- **Found by:** a model tester of the core
- **Test:** `tests/regression/truncation/test_writes_after_truncate.py::test_truncate_keeps_write_that_starts_250_ms_later`

## Symptom

In format 4 and without a fault, a write that starts 252 to 267 ms after a `TRUNCATE` is acknowledged and discarded.
P9.1 permits 250 ms, and `docs/catalog.md` says 200 ms.

## Cause

`choose_removal_time` adds the tolerance to `find_start_micros`, which is the statement's version and includes the version lead
(100 ms here, at most 150 ms). `WriteExecution::precedes_generation` compares that with `get_max_start_micros`, which for a timely write
is the upper bound on its arrival. The effective tolerance is 200 ms plus the lead minus the clock's uncertainty.

## Fix

In format 4, a truncation that has ruled out versions above its time records that in `GenerationStart::is_version_bound`.
`precedes_generation` then compares the write's version, so both sides include the lead. A shorter tolerance would have cancelled more
truncations instead.

## Cost

The table's descriptor grows by up to four bytes.

## Evidence

4 of 4 inserts at 252 ms were lost, and none of 4 at 350 ms. Release 0.4 lost none of 4 at 252 ms, in one run.
A history of about 450 truncations under faults had 8 such writes, and none later than 267 ms.
