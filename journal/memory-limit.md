# Keeping every accepted memory limit

All figures are peak resident MiB (`VmHWM`) of the fullest node, in single runs on a loaded 32-core machine with Linux 7.3.

## The smallest limit

The configuration accepted 64 MiB, where the audit reached 91 and 101. An idle node with two loops already has 45: 27 of code and 18
of heap and stacks. Heap profiles at the peak showed no large item, only some twenty buffers of 0.5 to 3 MiB whose size does not follow
the limit: peer frames, table builders, one page of rows. Scaling each of them would have made a page smaller than one 1 MB value.

The fixed part is therefore 56 MiB plus 4 for each loop, where it was 32 plus 2, and the minimum is 112 plus 4. That is the most that
keeps the defaults of `tidemark local`, 128 MiB with up to four loops. Only the caches paid for it, so that no request limit of 0.3 fell.
Six trials of the audit then passed at 120 MiB.

## Records that exceed the limit

RocksDB holds a record three times to read it: the stored block, the decompressed block and the merge. Before format 3 the record cannot
be split, because 0.3 must be able to read it.

| Option | Verdict |
| --- | --- |
| Refuse to start above a row size | The row could never be deleted |
| Stream the block | Needs a table reader, merge iterator and compaction of our own |
| `allow_mmap_reads` | Saves one copy of three, and turns read errors into `SIGBUS` |
| **Back a buffer that does not fit with an unnamed file** | One mechanism below `operator new`, which also covers every other large buffer |

The pages of such a buffer count as resident while they are mapped, so they have to be unmapped as fast as they are touched. With a row
of 66 or 131 MiB under a limit of 120:

| Step | Peaks of the failing runs |
| --- | --- |
| The monitor thread unmaps every 0.5 ms | 145, 163, 179. With fault-around, a checksum maps pages as fast as `madvise` unmaps them |
| No fault-around, through a userfaultfd registration | 132, 136, 163, at a load average of 70. The monitor probably waited for a core |
| A CPU time signal unmaps on the running thread | 123, 128. A signal waits for the end of a `pwrite` of the whole block |
| System calls transfer at most 2 MiB | None of four runs; 85 to 98 |

Without userfaultfd (before Linux 6.7, or in a sandbox), mapped pages can exceed the limit for a scheduler tick. They are page cache,
which the kernel reclaims before it kills a process.

**A wrong guess** was that only reads of the row touch it. Every seek that ends in its block reads the block, and it fits no cache. A node
needed 17 s to start, and catalog scans of other shards stalled the loops. Loops now leave blocks above 2 MiB to the workers, and a
spilled block stays cached until the next compaction.

## Other instances

| Probe | Limit | Before | After | Change |
| --- | --- | --- | --- | --- |
| Deleting 4 million set elements before format 3 | 256 | 513 | 154 | Tombstones count as growth |
| A tenant lists 100 keyspaces with types of 400 KB, 40 times at once | 120 | 204 | 91 | Keyspace descriptors count toward a page |
| 2,000 idle connections that have each read 40 KB | 120 | Over 150 in 0.3 | 49 | Empty buffers share a budget |
| 2,000 incomplete frames of 60 KB | 120 | Over 150 in 0.3 | 63 | Small frames are no longer exempt |
| 100 writes of 3.5 KB to 4,000 partitions each | 120 | 432 | Refused | Reserving the mutations gave 132, so their total now follows the limit too |
| 500 to 800 concurrent `DROP TABLE` | 120 | 120, with stalls | 94 | A loop writes 32 fences at once |
| Eight concurrent writes of 3 MiB | 120 | 149 | 97 | Spilling and smaller caches |

An oversized list is read by index: the replica counts live elements and returns the selected ones under their indexes. Paging by stored
key would spare the scan, but CQL has no way to show those keys.
