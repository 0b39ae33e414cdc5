# K118: SIGHUP does not reload the token of outgoing calls

- **State:** open, not reached
- **Found by:** a model tester of the node
- **Test:** `tests/regression/test_node_process_faults.py::test_empty_node_joins_with_its_reloaded_token`
- **Known issue:** After SIGHUP a node still sends the admin token that it started with, so an empty node with an outdated token cannot join. Restart it.

## Symptom

The node logs the reload, and keeps waiting for the cluster record (TLS.3, P7.1).

## Cause

`get_credentials` reads the start-up configuration instead of `NodeSecurity`.
