# K1502: The `driver` scenario reports the documented refusal of a client whose clock is 33 ms behind

- **State:** fixed in the scenario
- **Found by:** seed 3997354648 on `fe2f3d2a`
- **Test:** `simulate --scenario driver`

## Symptom

"A write of key 196 failed without a fault."

## Cause

The second call's clock was 32.8 ms behind, so it was late. It conflicted with a speculative attempt of the first, which was stamped anew, 1 ms above it. The manual says that such a client cannot
overwrite a value that is younger than its lag. The scenario permitted that only from 48 ms on, although the timely age with epochs is 30 ms.

## Fix

With epochs, the scenario uses `kDefaultTimelyAge`. The product is unchanged.

## Cost

None.
