# K19: The scrub never repairs a range that keeps changing

- **State:** fixed
- **Found by:** a model tester of the known issues
- **Test:** `tests/regression/damage/test_scrub_of_busy_range.py`

## Symptom

Two replicas lacked a row, and never got it while another row of the range was being overwritten (OPS.7).

## Cause

A difference needs equal digests in three rounds, and any other mismatch was skipped.

## Fix

A changing range is compared again in parts of 512 KiB. Parts that change too are merged without a proof that they differ,
which is harmless.

## Cost

Each busy part is transferred up to six times per pass. Such a merge is logged, but counted as `skipped`, so it raises no
alert.

## Evidence

The test found 1 of 3 copies after 90 s before the fix.
