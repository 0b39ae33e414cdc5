# Importing from Cassandra while applications write

`cqlsh COPY` needed the writes to stop, lost TTLs, and turned empty strings into null.

## Order of copied and live writes

- **Rejected: Cassandra's write times as versions.** Tidemark assigns the versions of the dual writes, so one write has two
  unrelated times. A client clock that runs ahead would let a copied cell undo a later delete.
- **Rejected: a conditional insert per row.** It costs a Paxos round, and cannot tell a deleted row from an absent one.
- **Kept: versions below all others.** Every dual write wins, and two copies of a row are ordered by the time of their reads.
  The price is that `WRITETIME` is lost.

Such a cell is older than the purge horizon, so a tombstone that was purged before the copy arrived would let a deleted row
return. Hence `import begin`, which suspends the purging of the tables before the dual writes start. The hold is a row in
each shard, not a field of the table's descriptor: it then reaches a replica through the same streams and snapshots as the
tombstones, and the row store needs no catalog. The progress is in the same row, so the command keeps no state.

## Lists

An append is not idempotent: the copy reads an element that the dual write has also stored under another key. The comparison
imports such a row again, without as many leading and trailing elements as the target has live ones.

## Speed

One run on a loaded machine, without a rate limit and during dual writes: 300,000 small rows were copied and compared in 20 s,
from one node of Cassandra 5.0.9 to six nodes on the reference WAN.

## The hold

An imported cell's version is the time of its read from the source, divided by 1,000, and so below that of every other
write. A node imports for at most 10 seconds after it has read a hold without a TTL. Ending the import gives the hold a TTL
of 30 seconds. `POST /v1/import/read` and `/v1/import/write` take the messages of `src/backup/import.proto` as JSON.
