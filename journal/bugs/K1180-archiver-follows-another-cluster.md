# K1180: A running archiver follows another cluster at the same addresses

- **State:** fixed
- **Found by:** a tester (a model), by reading
- **Test:** `ArchiverTest.AnotherClusterAtTheSameAddressesIsRefused`

## Symptom

If a new cluster took over the addresses, its keyspaces would enter the old cluster's archive, and pruning would remove the old ones.

## Cause

The archiver compared the cluster id only at its start.

## Fix

Each round compares the id in the cluster record with the label, before it changes a file, and again after its reads.
