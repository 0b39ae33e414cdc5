# K99: LOCAL_ONE reads fail in a region that is cut off

- **State:** fixed
- **Found by:** model testers of replication and of client histories
- **Test:** `tests/regression/reads/test_cut_off_region_reads.py`

## Symptom

In a cut-off region, half of the point reads and all scans through one node got `Unavailable`. That breaks P5.3.

## Cause

A node's first read of a shard needs proof that the replica holds all that the node's previous boot returned: a probe of a
peer that began after the boot. An idle replica had none, and the unanswered probes of the partition evicted those of a busy
one.

## Fix

A replica keeps its latest complete probe, and probes its peers if it has not done so for 2 s. Restoring the floors of all
shards at each start was rejected: it would connect every node to every other node of its region.

Before format 3, the node first probes by itself, because release 0.3 would serve the read without the proof. If that gets no quorum, it
leaves the probe to the replica, in a request that no older release serves. A replica of 0.3 keeps no proof, and one of 0.4 keeps none
while idle, so reads of their shards still fail (`test_local_reads_continue_beside_old_replica`).

A node that starts during the partition, or up to about 3 s before it, also refuses these reads, since nothing proves that they would
not go back (P5.1).

## Cost

Two small requests and replies per idle replica every 2 s, on existing connections. Before format 3, the first read of a shard in a
cut-off region waits for one retry interval.

## Evidence

The cases of the newest format and of format 2 failed without the fix and pass with it. Both reproductions held in 3 of 3 runs.

## Release 0.6

It [runs only beside 0.5, in format 4](../one-previous-release.md). Both releases keep the proof, and the test passes beside 0.5.
