# K98: Event loops without a replica relay through a dead neighbor forever

- **State:** fixed
- **Found by:** a model tester of replication and membership
- **Test:** `tests/regression/time_servers/test_relay_expiry.py`

## Symptom

After a WAN outage of 6 s, the later failure of one neighbor failed `QUORUM` reads of about 60 shards, and some still failed
after its removal. That breaks P1.6.

## Cause

A relay ended only on a direct message, and changed only when a status was sent. A loop without replicas sends no status, and
the replies to relayed requests are relayed.

## Fix

Where no status has tested the direct path for 1.5 s, a relay ends unless the direct link is down. A relay whose own link is
down is dropped at once, and an unanswered relayed request selects the next neighbor. Each message still takes one path.

## Evidence

The test failed without the fix and passes with it. The reproduction held in 3 of 3 runs.
