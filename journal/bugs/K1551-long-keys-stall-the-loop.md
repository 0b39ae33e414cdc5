# K1551: Reads of many rows under a long partition key delay other tenants

- **State:** fixed
- **Found by:** a tester (a model) of the fix of F60
- **Test:** `LoopReadTest.AbsentLongKeysCountAsWork`

## Symptom

Beside reads of 5,000 absent rows under a key of 60,000 bytes, another tenant's requests took up to 3.6 s, and 3 of 262 failed.

## Cause

The work limit of a read on the event loop counted 1 KiB for each row, whatever the size of its key.

## Fix

A longer key counts with its size, so such a read moves to a worker at once. None of 963 requests then failed, and the slowest took 0.8 s.

## Cost

None for keys up to 1 KiB.
