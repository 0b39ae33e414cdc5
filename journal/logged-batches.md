# Logged batches across partitions

**Problem.** A logged batch promises that all of its partitions are written eventually, or none. Drivers make batches logged
by default, and 7 tests of ScyllaDB's CQL suite use one across partitions. Tidemark's atomic unit is one mutation of one
partition.

**Decision.** Refuse it before anything is written, with an error that names the alternative. The options below were
reasoned through; none was built.

| Option | Why not |
| --- | --- |
| Execute it as an unlogged batch | Breaks the promise silently. |
| Cassandra's batch log: store the batch, then replay it with its original version | Origins refuse versions that are more than 10 s old, because tombstones are purged by closed timestamp. A replay that bypasses this check resurrects a row whose newer tombstone is already purged. Cassandra bounds the same hazard with `gc_grace_seconds`, and Tidemark has no grace period. |
| Replay with a fresh version | A part that was applied, and then overwritten by an acknowledged write, is applied again and reverts it. Even with a marker for at-most-once, two batches can end up in different orders in different partitions, which defeats their purpose. |
| One batch log shard whose oldest open batch holds back all purging | Needs no abort path, but makes every shard's purging depend on one shard. |
| An intent in each target shard, which holds that shard's purge horizon below the batch's version | The most promising. The batch commits if all intents exist. Once a shard's horizon has passed the version, a missing intent is missing for good, so aborts need no Paxos. |

The last two share an open problem. A resolver can read an open batch, pause, and send its replay after another resolver has
finished the batch and the hold is released. The replica would have to drop a mutation below its purge horizon, so the
horizon would have to be durable and travel with snapshots. That changes the purge rule, on which "a delete is never undone"
rests, and needs its own simulation. The protocol would also cost two WAN round trips and three writes per partition.

A smaller step would be one log entry with several mutations of the same partition key in different tables, which share a
shard. Cassandra treats such a batch as atomic without a log; Tidemark refuses it today.
