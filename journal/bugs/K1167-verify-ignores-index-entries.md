# K1167: `verify` passes a replica that lacks an index entry

- **State:** open
- **Found by:** a model, from the code
- **Test:** `DigestShowsMissingEntry` in `tests/unit/storage/secondary_index_test.cc`, expected to fail

## Symptom

With an entry removed by the test, a look-up misses the row and the digest is unchanged. No fault is known that removes an entry.

## Cause

Stale entries legitimately differ between replicas, so the digest omits all entries.

## Fix

Not built. The digest could look up the entry of each indexed cell and hash the missing ones; the scrub's merge would then add them. That is one uncached seek per cell in every scrub pass,
so it should apply to `verify` only.

A second look found that the scan's snapshot would suffice, since a built index has an entry for each live cell in it. The check was still not built: even with 256 bytes charged for each look-up,
a range of 16 MiB needs up to 65,000 seeks within one call, and it was not measured whether a cold disk then makes `verify` time out.
