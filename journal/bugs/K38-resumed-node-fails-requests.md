# K38: A pause of 1.5 s fails requests with the recommended settings

- **State:** fixed
- **Found by:** a model tester of request histories
- **Test:** `tests/regression/convergence/test_slow_nodes_and_links.py::test_pause_of_one_node_fails_no_request_with_recommended_settings`

## Symptom

The Python driver raises `NoHostAvailable` (DRIVER.2, P1.6).

## Cause

After a stall the loop answers every waiting request with `Unavailable`, also those that arrived 100 ms ago. Their
speculative attempt occupies the other node, so no host is left for the retry.

A second cause showed once that was fixed, in 6 of 14 runs. After a pause, a request older than 50 ms waits for better clock
samples. `Execution::wait_for_clock` took that for a request that can never be dated, and refused it at once.

## Fix

The refusals after a stall are sent 1 s later, so the speculative attempt answers first. Executing the recent requests instead
would break P9.7. A request is refused as undated only after the whole wait for the clock.

Two draining nodes answer the Python, Java and Rust drivers with `IsBootstrapping`, after which those try every node
(`tests/integration/test_concurrent_drains.py`); that was not changed. `tests/support/rolls.py` still accepts refusals, because
the load generator resends nothing.

## Cost

A client without speculative execution gets these two refusals 1 s later. A speculative attempt that takes longer than that
second does not hide the error.

## Evidence

The test failed without the fix, and passed in 6 of 6 runs with both parts.
