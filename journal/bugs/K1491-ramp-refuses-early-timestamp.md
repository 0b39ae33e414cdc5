# K1491: A timestamp less than 1 s ahead is refused while the version lead falls

- **State:** fixed
- **Found by:** the `driver` simulation, in about 3 of 2,000 seeds, such as 30124
- **Test:** `RequestStartTest.RampDoesNotReduceTheMaxTimestampLead` in `tests/unit/clock/request_start_test.cc`

## Symptom

A client whose clock was 993 ms ahead got `Invalid`, without effect, although the limit is 1 s.

## Cause

The limit applied to the request's start, which is its version less the epoch's lead. At the beginning of a ramp, the version still has the previous constant.
When the lead fell from 100 to 30 ms, the start was thus up to 70 ms after the timestamp, of which the upper bound covered 30 to 40.

## Fix

The limit applies to the timestamp plus the epoch's wall offset. That is also the value from which the planner derives the notice period of the next epoch. Versions are unchanged.

## Cost

During a ramp, such a request is held for over 1 s: by the rest of the ramp, which is at most 1 s.
