# One stream per replica, with a sequence that jumps at each boot

## Problem

The starting design gave every boot of a replica a new stream (incarnation), registered on a peer before use, sealed
once both peers fenced it, and retired when all three held its end. Its purpose is that a lost or restored disk never
reuses a sequence. Its cost: vectors of variable size in every read, three sub-protocols, and a stream that cannot be
sealed while one peer is down. None of it had been modelled.

## Options

| Option | Result |
| --- | --- |
| Incarnations, sealing, retirement | Not built. Every read carries a floor, so its size is on the request path. |
| One contiguous stream for ever | Rejected on paper. A restored disk reissues sequences 101..200, and the peer that holds the real ones acknowledges them as duplicates: a lost write. |
| (counter, sequence) with a counter per boot | Rejected on paper. A restored disk also repeats the counter. |
| One stream; the first entry of a boot takes `clock * 16` | Chosen. |

Each entry names its predecessor, so the first entry of a boot covers the whole skipped interval. A vector is always
three integers. Sealing and retirement disappear: an intact disk knows the end of its stream, and a rebuilt one takes
the maximum of both fenced peers. The cost is 8-byte sequences, and a dependence on the version clock that matters only
for a lost or restored disk.

## Apply out of order

The design applied each stream in order, which needs a queue (or a second log read) for everything that a lagging peer
has acknowledged. Merges commute, so a peer applies at once and keeps an interval set. A replica with a gap does not
serve reads, because its answer would raise the floor above what it covers.

## The floor is taken at the start of the read

The design checks the floor again when answering. That orders answers that overlap in time, which no client can observe
across connections, and on a hot shard a read that goes to disk would be retried for ever. The checker uses real-time
order: a read must show whatever the node had returned before the read began. With the floor ignored, seed 1 fails.

## Catch-up pulls from the log

An index element per log entry would take 16 bytes x 36 million entries for a ten-minute outage (computed). The index has
one element per stream and 2 MB of log instead, and the source scans and filters. The laggard pulls, so the source is
stateless and needs no flow control. The scan proved too slow for long outages; see
[catch-up-backlogs.md](catch-up-backlogs.md).

## Drop fences

A cumulative acknowledgement cannot say which entry met a fence, so it lists those sequences. A peer's accepted position
restarts at zero on boot, which makes the origin resend its pending entries and the peer check each again.
