# Writes of 1 MB without value separation

The target is twice Cassandra's writes per CPU second. `bench.compare --workloads large-write --cores-per-node 2
--cassandra-warmup 40 --duration 15`, three alternating runs on one virtual machine:

| System | Writes per CPU second | Refused requests |
| --- | --- | --- |
| Release 0.4 (`3badc4d`) | 77, 68, 81 | 57, 523, 27 |
| Release 0.3 | 65, 88, 87 | 0 |
| Cassandra, group commit | 32, 31, 33 | 0 |

The medians give 2.4 times Cassandra, and 11% less than release 0.3. All refusals but one were `Overloaded`; they were not traced.

## Where the time goes

A profile of three nodes at 100 writes/s over 200 rows, before the changes below:

| Step | Passes over the value, on all nodes | CPU |
| --- | --- | --- |
| Sockets | 3 receives, 2 sends | 24% |
| Copies in the process | 6 from the client's frame to the origin; 3 per peer for the frame and its queue; 4 per log; at least 4 per store | about 20% |
| Page faults of the growing heap | | about 10% |
| The log's direct writes | 3 | 8% |
| Checksums | 4 of frames, 3 of the log, and those of table files | 8% |
| Flushes | | 7% |

| Change | Its part of the profile, before and after |
| --- | --- |
| An entry is encoded straight into its batch, and the log gives the batch back instead of copying it | 7.5% to 2.7% |
| XXH3 with the processor's widest vectors, for frames and the log | 6.9% to about 2% |
| A frame is allocated whole | 2.3% to about 1% |
| A value that overwrites a buffered one is copied once, not merged | 4%; the gain was below the noise |
| A large value starts a block. Before, closing a timestamp scanned two empty stores, and so read the shard's first value in each file | Up to 5%; the gain was below the noise |

On the loaded machine, runs of one build differed by 40%, so no change has an end-to-end figure of its own. Keeping freed pages
(`dirty_decay_ms:-1`) did not reduce the faults.

## Value separation

RocksDB's blob files (`enable_blob_files`, from 64 KiB, with garbage collection), 2,500 rows, uniform overwrites for 40 s, on a
loaded machine with a saturated disk:

| Layout | Writes per CPU second | Disk MB per write, on three nodes |
| --- | --- | --- |
| **Values in the tree** | 39, 38 | 11.4, 11.0 |
| Blob files | 38, 35 | 10.6, 10.2 |

Every write is a merge operand, and only whole values go to blob files, so a value leaves the tree only in its last level. The
salvage of damaged files would also need a second format. Separating values before RocksDB was not built: purging, snapshots and
digests would all have to follow references. With gigabytes of large values, a write costs about three times as much as with 200 rows on that machine.
