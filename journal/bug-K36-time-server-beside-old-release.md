# K36: Failed time servers are not replaced beside a coordinator of release 0.3

- **State:** open, not reached
- **Found by:** a model tester of upgrades
- **Test:** `tests/regression/test_time_server_beside_old_release.py`
- **Known issue:** A failed time server is not replaced while the live node with the lowest id runs 0.3; upgrade that node first and roll it back last. Elsewhere, a replacement has taken up to 15 s instead of 10 s.

## Symptom

With only node 1 of 12 on release 0.3, a killed time server was still one after 40 s. That breaks P14.2 and P4.3.

## Cause

The rebalancer of release 0.3 prefers current servers to live ones, and cancels every preparation but its own. The newer
nodes now back off between their attempts, but none completes.

## Evidence

The test fails as expected. The replacements of 11 to 15 s were not measured again, and no test shows them.
