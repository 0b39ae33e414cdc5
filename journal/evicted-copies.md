# What an evicted copy may still do

An evicted copy lacks tombstones that its peers have purged, but may hold the last intact copy of a row. Release 0.6 treated the eviction as one more holder
and the copy as one more outdated one. That gave [F10](bugs/F10-evicted-replica-votes-again.md), [F11](bugs/F11-evicted-replica-deletes-last-intact-copy.md),
[F45](bugs/F45-voided-entry-freezes-evicted-copy.md), [K1160](bugs/K1160-recovery-keeps-evicted-copy-behind-claim.md) and
[K1162](bugs/K1162-scrub-copies-from-evicted-replica.md).

The rule: such a copy never votes, and is merged only where the operator has accepted a loss. It is kept until a replica that covers it has read the whole shard.
The rejected options below were judged from the code, and not built.

## Never voting

| Option | Result |
| --- | --- |
| Evict under the assignment's move count | It outranks what the source can have adopted, but not in evictions that release 0.6 has stored. It can also tie with the claim of that move's target. |
| Order all holders by generation first | Release 0.6 would order competing moves differently in a mixed cluster. |
| Refuse a snapshot whose purge horizon is above the receiver's closed timestamp | The replica would vote and answer before it needs a snapshot. |
| **An eviction fences every lower generation, and takes the higher move count** | Chosen. The result does not depend on the order in which holders arrive, and needs no format. |

A claim replaces the eviction as the holder, so the planner of `recover` cannot rely on holders. It compares the closed timestamp with the purge horizons.

## Keeping the copy

| Option | Result |
| --- | --- |
| Report known damage in the status | It misses the damage that only the rebuild finds. Damaged Paxos state on both peers would wait for the third replica, which waits for its repair. |
| Set the copy aside during the rebuild | A shard is one key range of a shared store, so this needs a second key space, a new format and twice the disk space. |
| The outdated replica receives a snapshot and discards it | It works with release 0.6, but doubles the transfer between regions. |
| **A peer reads its store on request** | Chosen. It uses the snapshot's export, so it fails exactly where the rebuild would. |

A block that goes bad on both peers between that read and the rebuild is still lost. So is the outdated copy's range if a move sends the repair to its empty target.

An automatic repair from the kept copy would undelete rows, so it needs `--accept-loss`. Paxos state is merged without an acceptance, and so never from such a copy.

## What the kept copy may supply

The first version excluded only the Paxos stores, on the wrong guess that the other system records are as harmless to restore as rows
([K1250](bugs/K1250-accepted-loss-restores-system-records.md), [K1251](bugs/K1251-accepted-loss-restores-dropped-store.md)).

| Option | Result |
| --- | --- |
| Reconcile the catalog after the merge, as `recover` does | It keeps more schema. But a dropped role logs in until the reconciliation, and each kind of system record needs its own rule. |
| Restore a lost fence from the lifecycle journal | A replica that replaces the range from a repaired peer would lack the fence, so the digests would differ. |
| **Supply only user stores that the receiver's journal does not record as dropped** | Chosen. Schema and roles that both peers have lost stay lost, as in release 0.6. |

## Beside peers of release 0.6

See [K1252](bugs/K1252-evicted-source-outranks-eviction-on-old-peers.md).

| Option | Result |
| --- | --- |
| Become outdated if a snapshot's purge horizon is above the own closed timestamp | The copy would answer reads until then. |
| Announce the previous move count until the peers have reported | After two moves in place, that count may be unannounced too. |
| **Omit the own holder until the recipient has just reported no eviction** | Chosen. Release 0.6 adopts a joined holder only from that list, and keeps sending statuses to an evicted node. |

## Voided entries

Cutting the reported vector in the planner fixes only the plan: the copy would still become conflicting afterwards, and a merge would apply the entries.
So the replica adopts the seal. Only an evicted one does. After a recovery, a seal may void a write that the copy and a lost replica had acknowledged. And the
tail fence that an adoption raises would stop the stream of a running successor.

## Evidence

The simulation `outage` never returned a move to its source, and had no second loss. The new `eviction` has both, and damage. On the unfixed code it gave over 20
violations in the first 100 seeds: differing replicas, a deleted last copy, and a frozen copy.
