# One snapshot for the reads of a large partition

## Problem

A read stops after 4 MiB, 10,000 dead rows, or 5,000 rows that are filtered or aggregated, which bounds its memory and its time on a
worker. The coordinator joined the reads of one partition, and so tore batches ([K385](bugs/K385-torn-partition-read.md)).

## Options

Only the last was built.

| Option | Problem |
| --- | --- |
| End the page where the read stops | An aggregate cannot end there, and neither can a page without a row. The absence of rows is an observation too: a row that a batch moves from the end to the start is missed by both reads. |
| One read without limits | A million rows exceed a message between nodes and the memory of a small node, so `count(*)` would be refused. |
| Repeat until the replica's vector is unchanged | Never ends under a steady stream of writes to the shard. |
| Read as of a version | The store keeps only the newest cell. |
| Evaluate filters and aggregates on the replica | The replica would need schemas and functions, and pages of rows would still be torn. |
| **The replica keeps a RocksDB snapshot between reads** | Chosen. |

## Design

- The coordinator asks for a snapshot only after a partition has exceeded a whole read, and then reads it again. That wastes one read per
  page, and costs other queries nothing. A page that its first read completes, or fills with 4 MiB, needs none.
- The replica chooses the id. Reads are hedged and repeated, so an id of the coordinator would name several instants.
- A replica without the snapshot refuses the read instead of answering that it has none. Otherwise a fast answer of another region would
  beat the slow holder every time. If no replica serves it, the page starts again, at most twice.
- The snapshot is taken on the writer thread, after the shard's buffers are stored. Keeping those buffers instead would save that step, but
  they would outlive their budget.
- It skips only the dead ranges that were known at its opening, and its watch on later writes lasts as long as it does.
- A repair closes the shard's snapshots, which would lack the lost records once their range is no longer marked as damaged.
- A loop keeps about 1,000 snapshots, for 5 s after their last read, and closes the least recently used.
- A `SERIAL` read first runs its Paxos round, which commits every earlier decision, and then opens the snapshot with a strong read.

## Mixed releases

Release 0.5 ignores both fields and returns no id. Its reads are joined as before, because refusing them would end every large aggregate for
the length of an upgrade. The guarantee holds once the shard's replicas and the coordinator run 0.6, without finalization.
