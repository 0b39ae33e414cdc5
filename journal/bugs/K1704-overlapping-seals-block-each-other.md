# K1704: Overlapping seals of two running origins block each other

- **State:** open
- **Found by:** the `seal_damage` simulation, seed 175000138 of `c17a1c3f`
- **Test:** `SealTest.OverlappingSealsOfTwoOriginsEnd`, an expected failure

## Symptom

Two origins of a shard each have a pending entry, and seals of both streams are requested. On a healthy network, none of 600 requests in 30 s succeeded. In the seed, the attempts went on
without requests, and about 100 entries of each stream were still pending 41 s after the faults had ended (P2). No answer was wrong. It has not been shown through CQL, where only a silent origin is sealed.

## Cause

A peer accepts a seal only once its own earlier entries have a second copy. The fence of the other attempt refuses exactly those. Both attempts are abandoned after 500 ms, and the next ones
begin at once, before an origin has adopted the term and resent its entries. Probably the stalled closed timestamps then keep `AbsenceMonitor` requesting seals; that was not traced.

## Attempt

A pause of 1 s after an abandoned attempt let all 600 requests and the seed pass. It can delay the seal of an origin that fails within that second, and so time out conditional writes.
That cost was not measured, so the change is not in this release.
