# F44: `--can-stop` permits a stop beside a replica that is too slow to commit

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `ClusterStatusTest.NodeCannotStopBesideSlowDisk`, `ClusterStatusTest.SlowLinkMakesTheThirdNodeIndispensable`, `tests/regression/membership/test_refused_member_changes.py`

## Symptom

Beside a disk with syncs of 2 s, `status` said `healthy`, and the stop that `--can-stop` permitted failed 92 of 160 writes. A round trip of 1.4 s went unnoticed too.

## Cause

The only measure of a replica's speed was its lag, with limits far above the write timeout. The fast pair hid the slow replica from clients.

## Fix

A pair of replicas counts as redundancy, and as the survivors of a stop, only if its round trip and two syncs take under half of the request timeout. `upgrade roll` uses the same check.

An idle node has no syncs to report, so a report also times a synced write to an unlinked file. The first version returned only the previous result, so a tester's polls 12 s apart
stayed `healthy`. Without a result of the last 5 s, a report now waits up to 1 s for its own.
One such sample counts only from 900 ms. Appending to the log instead would have let a status request change the disk marks.

## Cost

At most one synced block every 2 s while a node's status is polled, and up to 1 s per report of a slow node. A node of release 0.6 reports no sync time, and counts as fast.
