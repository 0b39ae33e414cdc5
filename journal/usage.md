# Usage and the storage quota

**Problem.** Only the 100 busiest tenants had request counts, which ended with the process, and nothing knew a keyspace's size.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where counts live | A counter table: with token-aware drivers every node sees every tenant, so one flush a minute is 300 × 4,000 increments, a third of the main job's writes. Only a local file: the counts fall when a node is replaced. | One ledger per data directory, in a state file, copied to a replicated register every 5 minutes and before each report. Counts only grow, so copies merge by their maxima and nothing counts twice. |
| What a size is | RocksDB's estimate alone: zero for a small tenant, blind to write buffers, and it does not fall after deletes until a compaction. Sizes in table properties: the same for deletes, and absent from release 0.5's files. | The merged records of one replica, read in full up to 256 KiB per table and shard, and sampled above that. |
| How to sample | The first 64 KiB. It was wrong by a factor of 70 ([K979](bugs/K979-size-from-one-sample.md)). | Eight parts of equal file size. Data that compresses well is cheap to read, and is read instead of extrapolated. |
| Who enforces | Each node, from its own shards times 256: wrong for a few large partitions, and nodes disagree. | The live node with the lowest id measures, and writes the verdict into the keyspace's descriptor. A write pays one branch. |

A node's memory, file and periodic work are linear in the keyspaces and independent of the nodes. A report reads every ledger, 20 bytes for each
pair of a node and a keyspace that it has served: 24 MB at 300 nodes and 4,000 tenants, and only when it is asked for.

**Limits.** A ledger keeps dropped keyspaces, and its register holds about 50,000. The sizes of a report were not timed at 40 TB; by count, each node
reads up to 512 KiB for each table. With 4,000 quotas, 16 keyspaces every 5 s revisit each after 21 minutes on average, and a few full ones after 2.
