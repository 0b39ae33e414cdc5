# What a dropped store costs a node

## Problem

The fence collector removed a dropped store's fence and floor from the disk, but `FenceSet`, `RevisionFloors` and the lifecycle journal kept
an entry each ([K28](bugs/K28-unread-responses.md)). And a drop cost one buffer seal, one sweep marker and one flush waiter per table and shard, all queued at once
([F56](bugs/F56-keyspace-drop-fails-other-tenants.md)).

## Rule: memory follows the disk

| Entry | Removed when | Why that is safe |
| --- | --- | --- |
| Fence | The purge has removed its row, and no write buffer holds the key | A restart gave the same state before |
| Floor | Its tombstone is applied | Likewise |
| Journal entry | The store was dropped, and a listing of every shard shows neither a fence nor a record, and a flush has followed | The entry explains no data |

A write during the listing misses the loop's cache of journaled stores, which withdraws the store from the collection. Staged chunks and damage
postpone it. A removed entry is written as the empty state, which release 0.6 reads, so no format is needed.

| Rejected option | Reason |
| --- | --- |
| Remove the journal entry once the store is reclaimed | While the fence exists, the entry is its second copy: a repair uses it if damage has taken the fence |
| Remove it when the last fence is purged, without a listing | A frozen or lagging copy of another shard can hold records without the fence |
| Record the written shards of each store | A bit test on the write path, and a new format; it does not help tables that have rows in all shards |

So an entry lasts about four minutes after the drop, and longer while a replica is absent. The collector now removes 4 to 64 fences at once,
by its backlog, since four took about ten per second on the reference WAN by their round trips. Fences that a process loaded at its start stay in its boot state.

## Rule: reclamation is a bounded queue

`ReclamationQueue` keeps one bitmap per store, gives the row store under 512 removals at a time, and holds at most 512 flush waiters.
The sweep marker is part of the removal's batch, and is omitted if the shard has no record of the store.

A first version had one batch in flight. That deferred the second shard of a single drop beyond the next flush, which the crash tests noticed.
Refusing fences while the store is congested was rejected on reasoning: sustained writes of another tenant would fail every drop.

## Measurement

Three nodes with one core and 256 MiB each, 3,000 tables with one row each, beside a light tenant; one run each.

| | Before | After |
| --- | --- | --- |
| The light tenant's failed writes | 64 of 993 | 0 of 561 |
| Its slowest write | 1.2 s | 0.2 s |
| Until the keyspace's name was free | 46 s | Under 10 s |
| Peak resident memory | 174 MiB | 123 MiB |

With 30,000 tables on a machine with a load average above 100, none of 10,625 writes failed, the slowest took 1.1 s, and the nodes peaked at 213 MiB. The name was free
only after 387 s ([K1561](bugs/K1561-large-keyspace-keeps-its-name.md)).

400 truncations of 16 tables left 16 journal entries on each node five minutes later, and `verify` passed.
