# Secondary indexes

## The problem

Applications could find a row only by its key. A second table that two writers maintained had 200 look-up rows for 100
shipments, and five of ten public schemas failed on `CREATE INDEX`.

## Definitions

| Question | Options | Choice |
| --- | --- | --- |
| Where does a definition live? | A register for each index name; the keyspace's descriptor; the table's descriptor | The table's. Planning, revision floors, `DROP TABLE`, backup, export and recovery then need no new code. The price: names are unique in a keyspace only by a listing, so two concurrent statements can give one name to two tables' indexes. `DROP INDEX` drops both. |
| Two kinds of index, as in Cassandra? | The legacy kind refuses ranges and a second condition; SAI refuses some types | One kind that accepts the union. It accepts every statement that Cassandra accepts. |
| SAI's text options | Accept and ignore; refuse | `case_sensitive: false` changes the result, so every value but the default is refused by name. |

At first every index statement waited for all earlier changes in its keyspace on its connection. The simulation showed the cost within
150 seeds: with regions 245 ms apart, a `CREATE INDEX` waited 2.9 s behind another table's, and was refused as too old.

## Entries

The first design had the coordinator attach terms to each mutation, and replicated the entries as rows of the table's store. Reading the code
showed how much would have to know about them, so it was never built.

| | Replicated entries | Entries that each replica derives (chosen) |
| --- | --- | --- |
| Writers that must add terms | Plain, conditional and batched writes, `import`, restore, history | None: every record passes one function of the store |
| A write that was planned before `CREATE INDEX` | Needs a barrier, which waits for the closed timestamps of all shards | Gets its entry from whichever came last, the merge or the backfill |
| Backfill | Replicated writes, from a coordinator that can fail | A local scan |
| Digests, snapshots, backups, forks | Must omit stale entries, or carry them | Never see an entry |
| Removing a stale entry | Under the purge horizon | At any time, since a cell that is merged again brings its entry |
| When something is missing | A wrong answer | The marker is missing too, and the shard is scanned |
| Price | | The store needs the value's type, as a function that the server passes in. Chunks of an indexed table take the path of writes instead of file ingestion. `verify` does not compare entries. |

A global index was rejected before: a write that times out can lack its entry forever.

The definitions reach the shards as a cell of the table's revision floor, so snapshots deliver them before any row, and the collector of
dropped tables' floors removes them. A flag in the descriptor makes the catalog's replicas finish that if the coordinator fails.

A look-up is a `RecordSource` that shows the page reader only the candidate rows. Tombstones, static rows, limits and resume positions
therefore have one implementation, and a page can continue on a replica that scans.

| Stale entries | Why |
| --- | --- |
| Read before each write | Rejected: writes never read the disk |
| Only sweep after as many changes as entries | Constant work per write, but a popular value, such as the `pending` of a queue, collects as many stale entries as the table has rows |
| Only when a look-up meets them | Those of unique values would stay forever |
| Both, and a daily sweep | The sweeps of a table that only grows found nothing, at one row lookup for each entry |
| The same, but the sweep after many changes examines one entry in 64 until it finds a stale one (chosen) | See below |

What I missed: an entry repeats its row's key, so the entries of one write were unbounded ([K786](bugs/K786-index-entry-amplification.md)), and
so was the state of many indexes ([K788](bugs/K788-many-indexes.md)).

## Measurements

`bench/indexes.py`, 10 million rows, 9 nodes on 12 cores of a machine whose load average was 45 to 130 on 32 cores. The loads are single runs, and
were not alternated. [The tables below](#the-last-two-clusters) have the last two clusters.

| Change | Before | After |
| --- | --- | --- |
| Entries, one look-up | A scan of 11 to 17 s | 4 to 15 ms at the median, and 6 to 12 ms of CPU |
| Sampled sweeps, loading with the index | 514 CPU s, and 2 to 4 cores for the two minutes that the run continued | 396 CPU s, and about 60 s more within 10 s. Without an index: 259 to 288 |

The target was a local p99 below 20 ms. Five of the last six runs met it at `LOCAL_ONE`. In the three clusters before them, with a load average above 100,
none of nine did (22 to 729 ms), and reads by key had a p99 of 4 to 49 ms. No run had a quiet machine, and none had 300 nodes.

In a profile of look-ups and the idle work beside them, 38% of the time is RocksDB's iterator, one for each shard, and 23% is system calls. A prefix Bloom filter on the
term could spare the 255 seeks that find nothing. I did not try it.

### The last two clusters

`make bench-indexes` loads 10 million rows of about 100 bytes into 9 nodes on the reference WAN, and looks up a unique value 100 times a second in an open loop.
These figures are from two clusters, one with `ARGUMENTS=--index-first`, and three runs of 10 s on each. All processes shared 12 cores of an AMD EPYC with other
work, which caused the slow runs.

| Read | p50, ms | p99 of the six runs, ms | CPU of all nodes, ms |
| --- | --- | --- | --- |
| By primary key, `LOCAL_ONE` | 1 | 1.4, 1.7, 1.7, 4.4, 5.7, 6.9 | Below the noise |
| Look-up, `LOCAL_ONE` | 4 to 10 | 11, 11, 12, 12, 19, 38 | 7 to 11 |
| Look-up, `LOCAL_QUORUM` | 5 to 12 | 11, 11, 11, 27, and 130 and 138 in each cluster's first | 7 to 10 |
| Look-up, `QUORUM` | 65 to 74 | 88, 90, 91, 101, 107, 124 | 10 to 11 |
| The same condition without an index | 17,000, in one run | | |

| Work | Time | CPU of all nodes |
| --- | --- | --- |
| Loading the rows without an index | 70 s | 288 s |
| Loading them with the index | 78 s | 396 s, and about 60 s afterwards |
| Building the index of the loaded table | 72 s | 250 s |

## Checks

`planted_bugs.py` has six bugs for the entries. The CQL simulation found a write without entries, a backfill that ends early and a sweep that
removes live entries within 42 seeds. Unit tests find the three that need staging, damage or an open snapshot.

ScyllaDB's cqlpy tests at `29b4a87b73`: seven files on secondary indexes, with `nodetool` as a no-op and without the REST API. Of 271 cases,
63 skip as specific to ScyllaDB or as known bugs of Cassandra, 187 pass and 21 fail. They were not run on Cassandra for comparison.

| Failures | Cause |
| --- | --- |
| 7 | Expect a refusal of indexed values above 64 KiB, which work here |
| 2 | Expect a demand for `ALLOW FILTERING` where the indexes suffice here |
| 3 | Expect other words in a refusal |
| 5 | `COMPACT STORAGE` (3), SASI and ScyllaDB's local indexes are not offered |
| 1 | A `USING TIMESTAMP` of 1970, in a table that does not permit it |
| 1 | Expects a refusal of an unknown compression option, which is ignored here |
| 1 | Continues a paging state after its table was re-created, which is refused |
| 1 | Loops if a full last page has no paging state |

Temporal's schema `v1.0` loads unmodified: 13 statements, of which 2 create indexes. Temporal's server was not run. Spring Data's `@Indexed` is in
`tests/differential/test_frameworks.py`.
