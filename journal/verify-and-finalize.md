# Verification under load, and finalization without a race

## Telling a difference from a write in flight

Replicas apply a write up to 140 ms apart, so digests of a busy range differ all the time.

| Option | Assessment |
| --- | --- |
| Digest as of a version | The store keeps no history, so an overwritten cell has no value as of that version. |
| Pause applying at a common vector | Exact, but stalls writes for a diagnostic. |
| Compare only when the three vectors are equal | Never decides in a shard that has any traffic, even if the damaged range is idle. |
| **Recheck until the digests stand still** | Chosen. A round confirms a mismatch if no digest changed while every replica applied all that any had applied before. |

One confirmation is not enough. An insert that has reached only A, followed by its delete that has reached only B, leaves
both digests unchanged across two rounds; `InsertAndDeleteBetweenRoundsAreNoDifference` scripts it. Two are required. A range
that keeps changing is reported as undecided, and `verify` then exits non-zero. The scrub uses the same comparison.

A repair is pulled by the receiver, which refuses the chunk if its purge horizon moved during the export (the chunk could
restore a purged row) or if it has not applied all that the source had (reads would run ahead of the read floor).

A consequence found by a test: the scrub also copies a store that no journal explains to the other replicas. That is right if
the journal is what was damaged, and otherwise `verify` then reports the store on all three nodes as unknown to the catalog.

## Finalization

Checking every node's release and then changing the record leaves a window in which a node is rolled back.

| Option | Assessment |
| --- | --- |
| Each boot registers its release in the record | Closes the window, but a restart then depends on the record's shard, and rolling back all nodes at once deadlocks. |
| Rely on the old binary exiting when it sees the record | It can receive new-format messages first. |
| **Raise every manifest's required features first** | Chosen. An old binary can then neither open such a disk nor complete a handshake, using checks that it already has. A second look at all members catches one that was swapped during this step. |

The cost is that an interrupted finalization can block rollback although the format is not active; running it again finishes it.

Trial, with a second binary that differed only in its release name, its newest format and one feature, on six nodes with the
reference WAN: finalization was refused in the mixed cluster and with a node down, then took 0.85 s with `--down-node`. The old
binary exited on a finalized disk (SHA-1 of all files unchanged), on the disk that had been down, and on an empty one. Reading
the handshake code beforehand showed that an old binary would have been refused by its peers but kept running; an unreadable
peer manifest now ends the process.
