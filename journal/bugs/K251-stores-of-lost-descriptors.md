# K251: Stores whose descriptor a recovery has lost stay forever

- **State:** fixed
- **Found by:** a model tester of the operator's tools
- **Test:** `tests/regression/recovery/test_stores_of_lost_descriptors.py`

## Symptom

`verify` reports the orphaned stores on every node (P3), and no command removes them.

## Cause

Only a drop fences and reclaims a store, and nothing can drop a table without a descriptor. An absent node may still return with that
descriptor, so the stores may be removed only once no such copy remains.

## Evidence

The test failed in 3 of 3 runs. The tester also saw an orphaned store after a third consecutive merge on six nodes in format 3, in 2 of
2 runs; its cause is unknown.

## Since release 0.6

`recover --drop-orphaned-stores` fences such stores, once every member runs and no copy is frozen. `recover --export --schemas-from` writes their
rows out before that. Removing them without the operator was rejected, because a backup or a volume that returns may still describe them.
