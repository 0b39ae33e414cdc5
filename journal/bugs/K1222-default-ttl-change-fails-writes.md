# K1222: A change of the default TTL fails the writes in flight

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `RoundTripTest.NewDefaultTtlLetsTheWritesInFlightCommit`

## Symptom

On a healthy cluster, 5% of the concurrent inserts got `WriteTimeout`. The code after release 0.6 introduced it.

## Cause

The 250 ms before a floor had been removed, since fenced writes are repeated. A write whose TTL would change is not.

## Fix

The delay is back for a change of the default TTL. `ALTER TYPE` does without it.

## Cost

That statement takes 250 ms more, as in release 0.6.
