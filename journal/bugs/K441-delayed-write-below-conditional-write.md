# K441: A write that a fault holds at its origin takes effect below a conditional write

- **State:** fixed
- **Found by:** the analysis of K440
- **Test:** `BarrierTest.WriteAtIsolatedOriginNeverTakesEffect` in `tests/simulation/reservation_test.cc`

## Symptom

Europe logs a `DELETE` and is cut off. The other two replicas apply `UPDATE ... IF`, whose condition the delete would have refuted.
After the partition heals, the delete commits with its lower version, and removes every column but the updated one. It is not acknowledged.

A list edit misses such a write too. An update by index then adds its element to the list that the delayed write assigns or deletes, as on Cassandra.

## Cause

These three properties cannot hold together with a serial result:

1. A timely plain write commits in one round trip, on its origin and any one peer.
2. A peer logs every entry of a stream, and a logged entry is never withdrawn.
3. A conditional write succeeds while one replica is unreachable.

By 1, no other replica knows of the write before its entry arrives. The two reachable replicas thus cannot tell this history from one
without the write, and by 3 they apply the conditional write. By 2, the entry then commits, and the merge orders it by its version.

A write that an overload or its own size delays by over 50 ms after its version is missed in the same way. The same happens if a reserved write stays uncommitted for 30 s, or if the replica that its two quorums share restarts or moves before the third has the reservation.

## Options

Each gives up one property. From format 5 on, the second is built: [write barriers](../write-barriers.md).

| Gives up | Option | Cost |
| --- | --- | --- |
| 1 | Every plain write takes a [reservation](../reservations.md), perhaps only in tables that have had a conditional write | A second round trip for each |
| 2 | The two promisers fence the third stream, and void its entries below the ballot that neither has logged | Every path that commits, confirms, repairs or replays an entry must learn the verdict first. Closing timestamps without the third replica needs the same fence. |
| 3 | A round waits for all three replicas | One failed node stops all conditional writes of its shards |

Repeating the plain write above the ballot is no fix: its coordinator may be gone, the partial row is visible meanwhile, and the repetition
could undo a write that started later (P9).
