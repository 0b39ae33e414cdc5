# K1792: A new Rust session waits a minute beside a paused node

- **State:** fixed in the recommended settings
- **Found by:** a model tester of clients
- **Test:** `tests/integration/test_recommended_settings.py::test_rust_session_starts_beside_paused_node`

## Symptom

`SessionBuilder::build` took 60 s while any node was paused, also one of another region. The other four drivers started. Release 0.6 does the same.

## Cause

`scylla` 1.3.1 waits until the pools of all nodes are initialized. The kernel of a paused node accepts the connection, and the driver's `OPTIONS` has no timeout, so only
the keepalive ends the wait: 30 s of interval and 30 s of timeout. The server cannot help.

## Fix

The recommended settings send a keepalive every 2 s, with a timeout of 10 s. That is above the 7 s in which a node answers any request.

The two tests of calls beside a paused node keep the default keepalive, because the shorter one would hide a blocked call from them.

## Cost

The session still waits 12 s. Each connection sends an `OPTIONS` every 2 s. The driver now gives up a node that is paused for longer. With one node in the region, a pause of 16 s therefore failed 22 to 103 calls per client, against at most one (one run).
