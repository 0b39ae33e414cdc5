# K157: The status is healthy while a link between time servers is down, and a region's loss then stops a second region's writes

- **State:** open, not reached
- **Found by:** a model tester of the operator's tools
- **Test:** `tests/regression/test_healthy_status_conditions.py::test_healthy_cluster_with_link_down_between_time_servers_survives_region_loss`
- **Known issue:** `tidemark status` reports no down link between nodes that share no shard. With two nodes per region, it says "Healthy", although both ends would refuse writes if another region failed.

## Symptom

On six nodes, the link between the two nodes of east is cut. After 15 s, the status lists no problem, and says "Healthy:
any one node or region may fail". Once europe fails, both nodes of east refuse every write with "clock is not
synchronized", still after 30 s. This breaks OPS.1 and OPS.2.

## Cause

In `src/server/admin/cluster_status.cc`, `add_down_links` considers only pairs of nodes that share a shard.
`count_spare_time_servers` counts the servers that have a clock, not those that each node reaches, and allows for the
failure of one server, not of a region's.

## Evidence

The test failed in 2 of 2 runs, as did a draft. Without the cut link, it passed in 2 of 2.
