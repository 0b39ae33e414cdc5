# K38: A pause of 1.5 s fails requests with the recommended settings

- **State:** open, not reached
- **Found by:** a model tester of request histories
- **Test:** `tests/regression/test_slow_nodes_and_links.py::test_pause_of_one_node_fails_no_request_with_recommended_settings`
- **Known issue:** With two nodes in a region, a pause above 1 s, or two draining nodes, can fail idempotent requests despite the recommended driver settings. Retry them in the application.

## Symptom

The Python driver raises `NoHostAvailable` (DRIVER.2, P1.6).

## Cause

After a stall the loop answers every waiting request with `Unavailable`, also those that arrived 100 ms ago. Their
speculative attempt occupies the other node, so no host is left for the retry. `tests/support/rolls.py` still excuses such
errors.
