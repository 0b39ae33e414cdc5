# K250: On a narrow WAN, writes fail for many times the transfer time of a partition's backlog

- **State:** open, not reached
- **Found by:** a model developer, while fixing K241
- **Test:** `tests/regression/test_batch_recovery_congestion.py::test_writes_succeed_once_pending_entries_are_transferred`
- **Known issue:** On links of 20 Mbit/s, a node that was cut off with 5 MB of pending writes makes many writes fail for 15 to 40 s after the heal. Provide more bandwidth.

## Symptom

The links need at most 4 s for that backlog. With unlogged batches, 17 of 30 writes through all nodes still failed 13 s after the
heal. With logged ones, failures ended after 19 to 42 s.

## Cause

By a reading of the code, `Origin::check_resend` sends all pending entries again at least once per `kMaxResendTimeout`, 1 s, even
while their earlier copies wait in a link's queue of several seconds. Most of the queue then consists of duplicates.
