# K94: The recovery of logged batches stops all writes, or never ends

- **State:** fixed
- **Found by:** a model tester of the catalog
- **Test:** `tests/regression/batches/test_batch_recovery.py::test_recovery_on_narrow_links_lets_other_writes_succeed`

## Symptom

On links of 100 Mbit/s, no write succeeded once the recovery of 300 timed-out batches had begun (P13.1, BRIEF.4). On small nodes, a
large batch stayed partial (BATCH.2).

## Cause

Every replica fetched each intent from all three regions, and sent all parts at once. That filled the links or the origins'
windows, so some parts failed, and the next attempt started again from the first part.

## Fix

Recovery reads an intent from its own region first. It writes through a window of 128 KiB per event loop, repeats only the
parts that failed, and holds at most about 4 MiB of batches. A large batch is picked up with a lower probability, so that few
replicas resolve it at once.

## Cost

Recovery is slower: a batch of 11 MB was complete after 25 s. No format changes.

## Evidence

Both tests of the file failed without the fix, and pass with it. The reproduction with 300 batches held in 3 of 3 runs. The one with a batch of 15 MB
no longer sets up, because a node of 256 MiB now refuses that size. With 11.3 MB it stayed at 561 of 1,000 rows without the fix, and held in 3 of 3 runs with it.
