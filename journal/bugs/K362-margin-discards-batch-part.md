# K362: A stalled TRUNCATE erases part of an interrupted batch that starts 350 ms later

- **State:** fixed
- **Found by:** a model tester of request order
- **Test:** `tests/regression/truncation/test_interrupted_batch_beside_truncate.py`

## Symptom

As in [K297](K297-truncate-splits-interrupted-batch.md), with 350 ms between the two statements. P9.1 permits 250 ms.

## Cause

`SuccessorFinder::load_successor` adds a margin of 250 ms to the generation's start, even if that is a version bound. Such a start already
includes the version lead and the tolerance of 200 ms.

## Fix

`SuccessorFinder` adds no margin if the generation's start is a bound on versions. That costs nothing.

## Evidence

It showed in 2 of 2 runs, for 4 and 6 of 10 batches. With 600 ms between the statements, no batch was partial in one run.
