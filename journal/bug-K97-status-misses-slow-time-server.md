# K97: With one slow disk, the status is healthy and permits a stop that fails all writes

- **State:** open, not reached
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/test_slow_time_server_status.py`
- **Known issue:** Beside a time server with a very slow disk, `status` can say healthy and `--can-stop` can permit a stop that fails writes.

## Symptom

With syncs of 1.5 s on one of three nodes, the status was `healthy` and `--can-stop` permitted stopping another node, after
which writes lacked a clock. That breaks OPS.1 and OPS.4.

## Cause

A time server counted if its node had clock bounds, which it also gets from the other servers. No report said whether it
grants leases.
