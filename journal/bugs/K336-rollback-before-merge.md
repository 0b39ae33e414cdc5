# K336: After `recover`, an offered rollback to 0.3 deletes the fenced node's writes

- **State:** fixed
- **Found by:** a model tester of the operator's tools
- **Test:** `tests/regression/recovery/test_rollback_after_recovery.py`

## Symptom

In format 2, `recover` fences an absent node that holds 200 further acknowledged rows. `upgrade status` prints "Rollback: possible" once the
node is back with its conflicting copy, and with one node per region also while it is absent. After all nodes are restarted on 0.3, the
cluster is healthy without those rows. After another upgrade, `recover` has nothing to merge (P4.1, BRIEF.8, RECOVER.3). This is a remainder
of K309.

`upgrade roll` loses nothing: it stops at the fenced node, which stays unready. The loss needs restarts without it.

## Cause

`is_replaceable_fenced_node` (`src/server/admin/cluster_status.cc`) blocks a rollback only while the node is down and can be replaced. But
release 0.3 discards its copy when it learns of a recovery, and only later releases withhold that (`PeerTracker::handle_status`).

## Fix

Before format 3, every fenced active member blocks a rollback, whether it runs or not.

## Cost

The status does not know the target release, so a rollback to 0.4 in format 1 or 2 also waits until the node is merged, rebuilt or removed.

## Evidence

It showed in 12 of 12 runs of the test. All rows survived a merge before the rollback (4 runs), a rollback to 0.4 (2 runs), and a rollback
of only the peers (1 run).
The test passes with the fix.

## Since release 0.6

A recovery that may lose writes first makes every running node [require format 5](../forked-catalogs.md), so release 0.5 refuses their
directories and connections. Releases 0.3 and 0.4 no longer share a cluster with this one.
