# K1462: A bulk load of one partition collapses after a pause

- **State:** fixed
- **Found by:** a tester (a model) of the fix of K1306 and K1307
- **Test:** `ClaimTableTest.ClaimsOfBulkLoadAreNotCompared`, `ClaimTableTest.IndexFindsEveryConflict`

## Symptom

Four connections sent 16,000 writes without timestamps to one partition or counter, in two bursts that each waited 150 ms in a paused node. They took 7 to 12 s, and up to 60% failed. Before claims they took at most 2 s.

## Cause

Each claim was compared with all others of its row, or of its partition if it changed several rows or a static cell.

## Fix

The claims are indexed by what they change (`serial/change_keys.h`), and a write is compared only with those that give one of its targets a different effect.
On three cores of a busy machine, one run each took 1.4 s for the partition, 1.3 s for the counter, 1.3 s for batches of one partition, and 3.3 s for additions to one set. No write failed.

## Cost

A claim of one cell takes about 110 more bytes, so the budget holds fewer. A range deletion, or a mutation above 64 KiB, is still compared with all claims of its partition,
and equal values with a TTL are compared if their expiries fall into different seconds.
