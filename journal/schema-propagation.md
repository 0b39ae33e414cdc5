# Schema propagation: revision floors, deferred events and fence removal

In release 0.3, a node learned of an `ALTER` through a subscription in one replica's memory. After that replica restarted, the node
wrote with the old default TTL for up to 20 s.

## Options

The rejected options were not built.

| Option | Problem |
| --- | --- |
| Durable subscriptions | A lost notification still goes unnoticed. |
| Leases on cached descriptors | Renewals grow with tables times nodes, and every `ALTER` waits for a lease while a node is down. |
| A broadcast that all nodes must confirm | One dead node blocks all schema changes. |
| **A floor in every shard, and revisions in every request** | Chosen. It costs 2 bytes per request for the table and about 10 each for a role and for types. `ALTER` needs a quorum in every shard. |

## What the floor alone did not cover

- A quorum leaves out the third replica, which serves local reads. The statement therefore also calls all 768 replicas, waits up to 1 s,
  and repeats the calls for 60 s.
- A write in flight met the floor on its second replica, and so got `WriteTimeout`. A change that alters mutations now waits
  250 ms between its notification and its floor.
- Schema and role statements reach no floor. They confirm their role with a strong read that is valid for 450 ms, and a statement
  that restricts a role lasts 500 ms.

## The floor lease

If a coordinator and its replica both missed a change, the replica logged a stale write just after it reconnected. The client got
`WriteTimeout`, but the entry was applied, because replicas cannot agree on whether it preceded the floor. So the origin must refuse it.

| Option | Problem |
| --- | --- |
| A lease on each cached descriptor | A write to a rarely used table takes two round trips. |
| The read lease | Holding it always doubled the idle CPU (`read-leases.md`). |
| The arrival time of a status | A status that a partition held back looks new. |
| **The sender's cluster time in each status** | Chosen, and the only one built. No message is added while the cluster is healthy. |

A replica that has applied what a peer had applied at time t holds every floor that two replicas had at t. Floors are the same in all
shards, so one shard proves it for the whole loop. The origin accepts guarded versions up to t + 1.25 s. Beyond that it refuses, so that
the coordinator uses another origin, and asks its peers for a status. With 2 s, an `ALTER` during an outage would always exceed the Java
driver's timeout; with 1 s, one lost status would end the lease.

The cost was not measured: a loop whose shards are all catching up is no origin for that time.

## Before `upgrade finalize`

Floors and guards first required format 3, so P11 did not hold during an upgrade. Only the last option was built.

| Option | Problem |
| --- | --- |
| A 1 s lease on each cached descriptor | Most writes of a cluster with many tables would take two round trips until finalization. |
| A feed of recent changes on one shard, polled by every node | All requests depend on that shard, and a cache miss needs a strong read. |
| An intermediate format that activates once all nodes run 0.4 | Logged guards would have to be removed before a rollback. |
| **The same floors, in places that 0.3 ignores** | Chosen. Only the origin checks a write's guards. |

Release 0.3 stores, copies and compares the rows of any system store without reading them, so floors survive a rollback. It ignores
trailing fields of a write request and drops an empty clustering range of a read, which now carry the guards. It would refuse a logged
mutation with guards, so the peers cannot check them. The origin's check suffices: a statement returns only after every replica has
confirmed the floor or lost its floor lease. The peers' check had covered one more case, a confirmation by a replica that does not know of
its successor. A statement now also waits for the lease if the confirmations of one shard have different epochs.

A status of release 0.3 has no time, so a node between two such peers would never hold the lease. It uses their arrival time instead.

### What is impossible beside a running 0.3 node

- *A request through a 0.3 coordinator.* The table has a default TTL of 900. Node N is cut off, and `ALTER` sets it to 0. After the heal,
  a client of N sends (a) `INSERT` or (b) `INSERT ... USING TTL 900`. N sends the same bytes in both executions, since its requests name no
  revision. P11 forbids the result in (a) and requires it in (b). The other nodes could only refuse all of N's writes, or block every
  `ALTER` while N is unreachable for the 60 s in which its cache expires. Both end the availability that a rolling upgrade promises.
- *A statement through a 0.3 coordinator* returns without a floor, and without waiting for a node that it cannot reach.
- *A 0.3 origin* logs a write without checking its guards, and a 0.3 replica serves such a read.

So P11 holds for the statements that start once every node runs 0.4, until the first node is rolled back.

## Late statements

A statement that was held for under 1.5 s undid later ones. Refusing every late statement would fail on a busy client, so one that is over
250 ms old is refused only if its descriptor changed after its start. A `REVOKE` without effect now counts as a change. `TRUNCATE`
searches the table for a later value instead, and is refused if a shard has more than 512 KiB of it. A latest version per store would
remove that limit, but costs a map update for every write.

## What remains

- The check of a late statement precedes its Paxos round. `DROP ... IF EXISTS` of a missing name records no change.
- A replaced replica that does not know it can still renew the floor lease of a peer that does not know it either.
- Logins and reads of system tables on a cut-off node use a cached role for up to 60 s.
- The floors of live tables and of roles are permanent, and are loaded at start-up.

## Events

Events beyond 10 per second were dropped, and a driver knew about 130 of 300 new tables. They now queue: a burst of 100, then 50 per
second. Beyond 2,048 queued events the connection is closed, upon which drivers reload the schema. Replicas keep events for 5 minutes and
repeat them for a watcher that subscribes again.

## Fence removal

A fence must outlive every request and log entry for its store. One replica lists the fences whose store no descriptor names, waits until
the closed timestamps of all 768 replicas have passed the listing, waits another 135 s for cached descriptors and running queries, and
deletes the rows. A restore postpones this, since it keeps store names for as long as it runs.

In one manual run, 6,000 created and dropped tables left 1,695,602 rows, and 6,002 after 329 s. `verify` passed. A node's
in-memory set of fences shrinks only at a restart, and the lifecycle journal keeps its entries.

## Checks

Of the 25 tests in `test_schema_propagation.py` and `test_type_changes.py`, 23 fail on release 0.3. The catalog simulation checks that no
acknowledged write used a revision older than the last returned `ALTER`; 300 seeds passed, and their floors refused 51 writes.

Without the floor lease, `test_stale_writes.py` failed in both of two runs, but 1,000 catalog seeds found no stale row: the simulation
rarely writes in that moment. Without their checks, 11 of the 13 tests in `test_late_statements.py` fail.

## The floor lease as built

A replica accepts writes only under a *floor lease*: within the last 1.25 s, a peer's status has shown that it lacks no floor.
A statement whose floor misses a replica waits for that lease to end, so no later write takes effect with an older revision.
