# L35: `upgrade roll` takes a firewall's rejection for proof that a node has stopped

- **State:** partly fixed
- **Found by:** a model, as a lead from the code
- **Test:** `tests/regression/upgrade/test_roll_safety.py::test_roll_does_not_restart_serving_nodes_whose_admin_ports_are_rejected`

## Symptom

With the admin ports of two regions rejected, the roll restarted both serving regions at once.

## Cause

While shards have no quorum, the roll restarts the down nodes whose admin ports refuse connections, so that a rollback can revive nodes that crash. A rejecting firewall looks the same.

## Fix

One down node of each region is tested first: its CQL port must accept no connection, no running node may have a live peer connection with it, and its admin port must answer after its restart. Otherwise the roll stops.

If a firewall rejects both ports and blocks the peer port, but lets `--command` through, that one node is still restarted. TCP cannot tell this from a stopped process. `test_roll_does_not_restart_serving_nodes_whose_ports_are_all_rejected` shows it, and is expected to fail.

## Cost

Up to three restarts run in turn before the others.
