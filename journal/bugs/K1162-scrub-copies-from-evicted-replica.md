# K1162: The scrub copies from a replica that has not learned of its eviction

- **State:** fixed
- **Found by:** a tester (a model), as a lead from the code
- **Test:** `DoesNotCopyFromReplicaThatIsUnawareOfItsEviction` in `tests/unit/cluster/scrub_test.cc`

## Symptom

For up to one status interval after a partition, an evicted replica answers a repair's export, with rows whose tombstones the receiver has purged. Shown in a
unit test only.

## Cause

The import assumed that its source has every purged tombstone.

## Fix

The import requires that the source's epoch equals its own. The repair of damage was not affected: it requires a source that covers its vector.
