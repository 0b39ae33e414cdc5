# Logged batches across partitions

**Problem.** A logged batch promises that all of its partitions are written eventually, or none. Drivers make batches logged
by default, and 7 tests of ScyllaDB's CQL suite use one across partitions. Tidemark's atomic unit is one mutation of one
partition. Release 0.1 refused such batches.

**Decision.** An intent in each target shard holds that shard's closed timestamp below the batch's version, and the batch
commits if and only if all intents exist (docs/batches.md). Only this option was built; the others were reasoned through.

| Option | Why not |
| --- | --- |
| Execute it as an unlogged batch | Breaks the promise silently. |
| Cassandra's batch log: store the batch, then replay it with its original version | A replay that bypasses the closed timestamp resurrects a row whose newer tombstone is already purged. Cassandra bounds the same hazard with `gc_grace_seconds`, and Tidemark has no grace period. |
| Replay with a fresh version | A part that was applied, and then overwritten by an acknowledged write, is applied again and reverts it. |
| One batch log shard whose oldest open batch holds back all purging | Makes every shard's purging depend on one shard. |
| Intents that hold the *purge horizon* | A resolver can pause and send its replay after the hold is released. Replicas would have to drop mutations below a horizon that is durable and travels with snapshots. This is why 0.1 refused. Holding the *closed timestamp* instead lets the existing check refuse that replay. |
| A commit record, or Paxos, per batch | One more round trip, and Paxos state is never purged. |

## What the design turned on

- **A finished batch need not be told from an aborted one.** The first plan called for that. But intents are removed only
  after all parts are durable, so "missing for good" means "remove the others" in both cases.
- **Missing for good needs no write.** A replica that has applied three closed timestamps at or above an intent has seen it
  if it will ever exist. Idle shards publish none, so the resolver's call requests one.
- **Equal clock readings deadlock the obvious rule.** If an intent at v holds the closed timestamp below v, then two batches
  at v, each missing in the other's shard, wait for each other for ever. Intents are therefore written at v - 1 µs and permit
  a closed timestamp equal to that, so the oldest batch can always be decided.
- **There is no recovery timer.** The origin already scans for intents before it publishes, and whatever it finds is at least
  10 s old. A scan every second would recover sooner, but would read each intent tombstone 10 to 20 times instead of once.
- **A stale descriptor breaks atomicity.** After an acknowledged `TRUNCATE` of one of two tables, the entry node could commit,
  write one part, find the other fenced and die before it retries. A resolver has no schema with which to repeat that part,
  so a batch with several tables first checks their fences. That is its third round trip. Checking in the intent's write would
  save it, but a fence reply does not prove that no other replica logged the intent.

## Known costs

Each shard takes two more writes, and the mutations are stored twice until compaction. Aborts in a chain of batches that
hold each other's shards proceed one closed timestamp at a time, which delays purging but no client. A part that only a
stopped origin can accept waits for that replica or its replacement.

## Evidence

The `batch` simulation ran 20,000 seeds (1 to 5,000, and 15,000 from 100,000) without a violation, and found no bug in the
first version. In the first 5,000, replicas committed 9,126 batches and aborted 16,071 whose outcome the client did not learn.
All 8 planted bugs were caught, the slowest at seed 161. It does not cover an old disk that returns undetected.

Median latency for 10 partitions, unlogged / logged / logged across two tables, was 69 / 133 / 191 ms. An earlier run of the
same script, beside the unit tests and lint, gave 178 / 211 / 261 ms.

## Latency in release 0.3

Three local nodes with `--wan reference`, on a 32-core machine with a load average above 100; one Python client, one batch at a
time.

| Batch | Latency, ms |
| --- | --- |
| 10 partitions, `UNLOGGED` | 69 (median of 30) |
| 10 partitions of one table | 133 (median of 30) |
| 10 partitions of two tables | 191 (median of 30) |
| 4,096 partitions of two tables | 237–249 (3 runs) |
| Two values of 7.9 MB in two tables | 479–964 (3 runs) |

## Recovery in release 0.4

An origin that an intent holds back, 10 to 20 s after the batch began, asks the replicas of all the batch's shards for theirs.

| Finding | Action |
| --- | --- |
| Each shard has its intent | Write the parts, then remove the intents. |
| A replica lacks its intent, and has applied closed timestamps of all three origins that reach it | The batch has finished or can never commit. Remove the other intents. |
| Otherwise | Ask again. |

Committing does not need the coordinator, and survives the loss of a region. It waits for a replica only if that replica
accepted an intent which the other two did not receive for 10 s. An abort waits for all three replicas of one shard, but
delays nothing except purging. Removed intents are purged like other tombstones.

A part whose table is dropped or truncated after the batch began is discarded, as if the batch had come first.

An intent is an ordinary write, 1 µs older than its batch. While an intent is pending or stored, the origin that accepted it
keeps its [closed timestamp](../docs/replication.md) at or below the intent. That origin therefore still accepts the parts,
and no tombstone that could cover them is purged. A part that arrives after the batch has finished is refused by the closed
timestamp, or is a harmless duplicate.

## The protocol as built

### Protocol

| Step of the coordinator | Round trips to another region |
| --- | --- |
| With several tables: confirm by a strong read that none has been dropped or truncated | 1 |
| Write an **intent** to each shard of the batch: the list of all shards, and that shard's mutations | 1 |
| Once all intents are durable, the batch is committed. Write the parts, then answer. | 1 |
| Remove the intents | Not awaited |

A batch within one partition of one table is a single write and needs none of this. Where the parts are independent, an
`UNLOGGED` batch takes one round trip and a third of the writes.

An intent holds its origin's [closed timestamp](../docs/replication.md#tombstones) below the batch's version. That origin
therefore still accepts the parts, and no tombstone that could cover them is purged.

### Recovery

If the coordinator fails, an origin that holds an intent asks the batch's other shards for theirs, 10 to 20 s after the
batch began. If each has its intent, the origin writes the parts, even while a region is down. It waits for a replica
only if that replica accepted an intent which the other two did not receive for 10 s. An abort waits for all three
replicas of one shard, but delays nothing except purging.

A part whose table is dropped or truncated after the batch began is discarded, as if the batch had come first.
