# K1796: After log damage, a read misses a write that was acknowledged on two receipts

- **State:** open
- **Found by:** the `seal_damage` simulation, seed 868; one of 2,000 seeds
- **Test:** `OpenSeedTest.ReadSeesWriteWhoseReceiptWasDamaged`, an expected failure that replays that seed

## Symptom

One replica is cut off, another has a stalled disk, and then two crash, one of them with a damaged log record. A coordinator's local read returned the value from before a write that it had acknowledged 0.6 s earlier.
With that one check disabled, the seed had no other violation. It has been shown only in the simulation.

## Cause

The write was pending in two streams, and was acknowledged on their receipts. Damage took one entry. No peer had it, so the log repair counted it as uncommitted, and `Origin::close_gaps` logged the next entry
with a span of two. The reading replica then had applied that stream beyond the receipt's sequence. `has_skipped` recognizes only the jump to a new run, so the `ReceiptFloor` seemed covered.

The other entry was intact and still pending, so the write was not lost. Until it commits, it has one copy. Whether a strong read can miss it too is unknown.

## Why it is open

No fix was built. A rebuild waits for what its peers have logged, whereas `LogRepair` waits only for what they have applied. The same rule would close this, but a peer's pending entry needs a second copy,
and that may be a replica which is itself being repaired, as in this seed. Two scripted versions did not reproduce the read, which is why the test depends on a seed.
