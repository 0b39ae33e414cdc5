# K1587: `recover` waits without a reason beside a partitioned node that answers it

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `tests/regression/recovery/test_recover_beside_partition.py`

## Symptom

The command waited for the clock or for copies until its timeout of a day.

## Cause

A node whose admin port answers counts as present, although its peers cannot reach it.

## Fix

Every wait of over 5 s names a link that is down, and the two remedies. Treating the node as absent was rejected: it runs, and may hold the last copy of writes.

## Cost

One status request every 5 s of a wait.
