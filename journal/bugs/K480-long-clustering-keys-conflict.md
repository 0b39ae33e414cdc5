# K480: Writes to distinct rows conflict if their clustering keys share 48 bytes

- **State:** fixed
- **Found by:** a model tester
- **Test:** `tests/regression/lists/test_edits_with_long_clustering_keys.py`

## Symptom

On a healthy cluster with the reference WAN, one connection sends `DELETE l[0]` for each of 60 rows of a partition. If the clustering
keys have a common prefix of 48 or 54 bytes, as URLs and paths do, 55 deletions get `WriteTimeout` (DRIVER.1). With 40 or 46 bytes, with
`--wan none`, or on release 0.5, none does.

In one run with a prefix of 54 bytes, one client sent 20 logged batches per second, and another as many `INSERT ... IF NOT EXISTS` of
other rows. Of 40 inserts, 15 got `Overloaded`; with short keys or on release 0.5, none did.

## Cause

From reading the code: `add_range` (`serial/footprint.cc`) truncates keys to `kMaxKeyBytes`, so the reservations overlap and run in
turn until `kBlockedTimeout`. The manual says that only writes to one column of a row conflict.

## Fix

The range of a single row with a truncated key carries the hash of its whole key. Two such ranges overlap only if their hashes are equal.
