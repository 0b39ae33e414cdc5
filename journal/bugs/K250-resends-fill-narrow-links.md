# K250: On a narrow WAN, writes fail for many times the transfer time of a partition's backlog

- **State:** fixed
- **Found by:** a model developer, while fixing K241
- **Test:** `tests/regression/batches/test_batch_recovery_congestion.py::test_writes_succeed_once_pending_entries_are_transferred`

## Symptom

The links need at most 4 s for that backlog. With unlogged batches, 17 of 30 writes through all nodes still failed 13 s after the
heal. With logged ones, failures ended after 19 to 42 s.

## Cause

Before the cut-off node found its links down, it had queued each write about four times per peer: as an entry, as a resent entry, and as
two hedged requests. All were delivered after the heal, and each request became a new entry that its receiver replicated too.

## Fix

While a peer has been silent since 256 KiB of entries were sent to it, it gets no resend after a timeout, and no hedge of a write
that the local replica has not refused. An origin also postpones a resend while a peer keeps acknowledging earlier transmissions.

## Evidence

With the postponement alone, failures ended after 17 and 20 s. With both changes, no write failed 4 s after the heal.
