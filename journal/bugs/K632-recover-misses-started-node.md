# K632: `recover` counts a node that has just started as absent

- **State:** fixed
- **Found by:** the cluster suite
- **Test:** `tests/regression/recovery/test_admin_endpoint_during_start.py`

## Symptom

Node 2 was paused, and node 3 had just started on an empty directory and answered `/v1/identity`. The survey of `recover` began in the same second, and
reported "1 of 3 nodes answer". Node 3 logged no error and no restart. `test_resumed_node_does_not_outdate_recovered_image` showed it in 1 of 10 runs.

## Cause

A node that has to wait for a record answers from a temporary HTTP server. Once its data directory was open, it destroyed that server with its
connections, started about 50 admin threads, and only then listened again. A request in between was reset or refused, and the survey asks once.

## Fix

The admin endpoint takes over the running server, with its socket and its open connections, and replaces only the handler.

Not chosen: repeating the survey's failed requests. No number of attempts bounds the gap on a busy machine, and each survey beside a dead node would wait.

## Evidence

The new test keeps a connection open at every moment of the start. It failed with `RemoteDisconnected` before the fix.
