# K157: The status is healthy while a link between time servers is down

- **State:** fixed
- **Found by:** a model tester of the operator's tools
- **Test:** `tests/regression/membership/test_healthy_status_conditions.py::test_healthy_cluster_with_link_down_between_time_servers_survives_region_loss`

## Symptom

With the link between the two nodes of east cut, the status listed no problem. Once europe failed, east refused every write
for lack of a clock. That breaks OPS.1 and OPS.2.

## Cause

The status listed only links between nodes that share a shard. It counted the time servers that have a clock, not those that
each node reaches, and allowed for the failure of one server, not of a region's.

## Fix

The cluster is healthy only if every serving member keeps a majority of each voting group after the loss of any other region,
directly or through two relays. Down links between time servers, and from one to a node of its region, are listed.

That first fix learned of the link only from gossip, in which these two nodes need not probe each other, and the test then failed in
4 of 5 runs. A time server now also reports the servers from which it gets no lease. That makes the status degraded, but does not
name the link.

## Evidence

The test failed in 2 of 2 of the tester's runs, and passes with the fix.
