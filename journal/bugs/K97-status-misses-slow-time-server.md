# K97: With one slow disk, the status is healthy and permits a stop that fails all writes

- **State:** fixed
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/time_servers/test_slow_time_server_status.py`

## Symptom

With syncs of 1.5 s on one of three nodes, the status was `healthy` and `--can-stop` permitted stopping another node, after
which writes lacked a clock. That breaks OPS.1 and OPS.4.

## Cause

A time server counted if its node had clock bounds, which it also gets from the other servers. No report said whether it
grants leases.

## Fix

A time server reports `is_time_service_failing` while its leases are shorter than two poll intervals, and for 3 s afterwards,
which spans the period of a slow disk's lapses. The health and the stop check share one rule for counting servers, in
`src/server/status/clock_quorum.cc`.

## Cost

The status is `degraded` for up to 3 s after a time server stalls. A time server on release 0.3 or 0.4 reports no lapses, and
is counted as before.

## Evidence

The test failed without the fix and passes with it. The reproduction held in 3 of 3 runs. A first version took a server's
retirement for a lapse, which `test_rebalance_shows_progress_and_stays_healthy` caught.
