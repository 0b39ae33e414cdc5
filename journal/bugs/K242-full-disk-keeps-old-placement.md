# K242: After a node addition, reads through a node with a full disk fail

- **State:** fixed
- **Found by:** a model tester of the core
- **Test:** `tests/regression/membership/test_full_disk_routing.py::test_node_with_full_disk_reads_from_added_nodes`

## Symptom

A node with a full disk answers all reads. After nodes are added in the two other regions, its `QUORUM` reads of 50 of 256 shards
get `Unavailable`, while another node reads them all (DISK.1). If its own region gains a node too, those of all 256 shards fail.

## Cause

`Membership::adopt_record` (`cluster/membership.cc`) installs a cluster record only once it is stored. The node therefore keeps
sending requests to the former replicas. Why the shards that kept two of them fail too was not traced.

## Fix

A decided record updates the coordinators' routes and the peers' addresses at once (`ShardHost::update_routes`). The node's own
replicas still follow only durable records.

## Cost

No format changes. Until its disk has space, the node shows drivers the stored record's topology.

## Evidence

The test failed in 2 of 2 runs, and two trials with a node added in each region also failed reads. Without the full disk it passed.

With the fix, the test passes, also with a node added in each region and with nodes that register after the disk is full.
