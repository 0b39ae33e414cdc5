# K378: An insert that starts after TRUNCATE has returned is acknowledged and discarded

- **State:** fixed
- **Found by:** a model tester of release 0.5
- **Test:** `RemovalTimeTest.RemovalIsNotDecidedBeforeItsTime` in `tests/unit/catalog/delayed_change_test.cc`, and `tests/regression/truncation/test_write_after_answer.py`

## Symptom

Without a fault and with one region 12 ms away, release 0.5 lost 14 of 16 such inserts (BRIEF.1).

## Cause

That of [K339](K339-truncate-discards-write-after-answer.md): the statement was answered before the start of the next generation.

## Fix

A removal is decided only after its [removal time](../removal-time.md).

## Evidence

The unit test holds the clock before the removal time. On a loaded machine the statement outlasts the lead, so the cluster test passes on
release 0.5 too. It runs `TRUNCATE`, and both drops with a re-creation, without a WAN, with a region 2 and 12 ms away, on the reference and lossy WANs,
and with either statement on a node of release 0.5. The bug remains if nodes of release 0.5 coordinate both.
