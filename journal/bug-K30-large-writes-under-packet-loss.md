# K30: Concurrent writes of 1 MB fail under packet loss

- **State:** open, not reached
- **Found by:** a benchmark with real packet loss
- **Test:** `tests/regression/test_slow_nodes_and_links.py::test_concurrent_large_writes_succeed_despite_packet_loss`
- **Known issue:** With 0.5% packet loss between regions, concurrent writes of 1 MB time out or are refused. Send fewer at once.

## Symptom

With real loss they timed out. The test uses the emulated lossy WAN, where some of 80 writes, 16 at a time, are refused
instead (P13.3). Whether both have one cause is not known.

## Cause

Not traced. [packet-loss.md](packet-loss.md) has the earlier work on large values.
