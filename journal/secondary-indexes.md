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
| Both, and a daily sweep (chosen) | |

What I missed: an entry repeats its row's key, so the entries of one write were unbounded ([K786](bug-K786-index-entry-amplification.md)).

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
