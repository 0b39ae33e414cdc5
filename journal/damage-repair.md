# Repairing damage without discarding a disk

Release 0.3 treated any checksum mismatch, and a read error at start-up, as a lost disk. One bad block on each of two
replicas then cost both disks. The model for the change is "Protocol-Aware Recovery for Consensus-Based Storage" (2018):
find out exactly what is lost, refuse only that, and fetch it from the peers.

## Getting a bad block out of RocksDB

| Option | Verdict |
| --- | --- |
| `DeleteFilesInRange` | Skips level 0, and drops a whole file, which in level 0 spans every shard. Damage to different records of three replicas would overlap. Not built. |
| A range tombstone and a compaction | The compaction reads the bad block. Not built. |
| `RepairDB`, or an edited `MANIFEST` | Needs a restart for each block; `RepairDB` moves every file to level 0. Not built. |
| **A copy of the same size, with the bad blocks blanked** | The `MANIFEST` stays valid, and the index gives the exact key range. It needs a block parser of our own. |

Without an index, the blocks are found by their checksums, and the metadata is rebuilt. RocksDB caches a file's metadata,
so only this case restarts the process.

## Refilling the range

A lost block may have held a purge, so the older levels can show rows that were deleted. Merging a peer's records would
keep them; the range must be replaced.

| Option | Verdict |
| --- | --- |
| Clear the range, then fetch | Destroys readable records before another copy is known to exist. |
| **Fetch, then replace** | The writes that arrive meanwhile are captured and applied again. The source must have applied all that this replica had. |

Paxos state differs between replicas, so it is merged from both peers. No peer has a replica's checkpoints or its
`MANIFEST`, which therefore have local second copies. Lost entries of the purge index are not restored: such a tombstone
stays until its row is purged again.

## What the simulation found

- A state record after a damaged log record vouched for the lost entries, so the replica served without them.
- A snapshot waited for a damaged range of its source, whose repair waited for that snapshot.
- An origin that lost its own pending entries linked later ones across the gap, which its peers took for a fork.
- An origin skipped a lost pending entry that a peer with a slow disk was still syncing, so only that peer showed the write.
  In format 3 it waits for the peers' tail fences. In format 2 a peer sends a restarted origin no status until it has synced
  the entries of the previous boot (`damage` seed 104601224). A peer that runs release 0.3 does not wait.
- A lost block uncovered a partition tombstone of a dropped table, and a repair that ended inside that partition kept it.
- An entry that was damaged on all its copies vanished silently. The log now holds a summary of the committed sequences
  about every 2 s, and the shard waits for `recover`.

## The last seconds of the log

A gap in a stream shows a lost entry, but nothing follows a stream's last entry until the next summary. And the last group
had no seal for up to 2 s, so its damage counted as a torn write.

| Option | Verdict |
| --- | --- |
| A summary with every commit | About 35 bytes and a protobuf per entry, and a further sync when idle. Not built. |
| Wait for `recover` whenever two logs are damaged | Detects everything, but stops a cluster whose replicas are damaged in different records. Not built. |
| **An index of each group in the next one** | 12 bytes per entry, and no further write under load. Release 0.3 ignores it. |

A replica reports the entries that the index lists in its damaged batches. One that two replicas report was committed, and
they wait for it. If damage also covers the next group, the gap is *unindexed* until two rounds of summaries follow it, and
two replicas with such a gap wait for `recover`. That is less available than before: in 300 `damage` seeds it stopped 7
shards that had lost nothing. The boot record in `/dev/shm` has the synced position, so after a crash of the process an erased
tail is an unindexed gap too.

These two executions still leave the same bytes on every disk, and nothing in any memory:

1. A and B sync a write, and the client is answered. All machines lose power. On both disks, damage then destroys that group
   and every later one, seal included.
2. The power fails while A and B write that group. Both writes are torn, and the client gets no answer.

Execution 2 is an ordinary power loss and must recover by itself, so 1 cannot be refused. Sealing before the answer would only
make the damage cover one more block, for a second sync on every write. An idle log seals after 20 ms, less than an
acknowledgement's way between two regions of the reference WAN. Local records, such as Paxos votes, are not indexed; their decided
values are entries.

## Known limits

- Two seeds of 9,000 wait for `recover`. In the one that was analyzed, nothing committed is lost: in a power loss, the origin lost
  entries that it had sent before its sync; the follower kept the last of them, and damage took those before it.
- If several replicas are damaged and the intact source lags beyond the log cap, the repair needs `--accept-loss`. The
  scenario therefore damages one replica of a shard at a time when the log cap is tiny or other faults are on.
- A damaged log record needs both peers even if its entries were flushed, because its shards are unknown.

## What only a real cluster found

A replica whose drop fences may be damaged acknowledged no entry. After a crash of all nodes, with two such replicas, the intact
origin could not commit an entry that both had applied, and their repair waited for that entry at its source. Applied and
empty entries are now acknowledged.
