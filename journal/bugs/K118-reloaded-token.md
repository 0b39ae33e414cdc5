# K118: SIGHUP does not reload the token of outgoing calls

- **State:** fixed
- **Found by:** a model tester of the node
- **Test:** `tests/regression/durability/test_node_process_faults.py::test_empty_node_joins_with_its_reloaded_token`

## Symptom

The node logs the reload, and keeps waiting for the cluster record (TLS.3, P7.1).

## Cause

`get_credentials` reads the start-up configuration instead of `NodeSecurity`.

## Fix

A reload publishes the token to `get_credentials`, which all outgoing admin calls with the configured token use.

## Evidence

The test was an expected failure before.
The test passes with the fix.
