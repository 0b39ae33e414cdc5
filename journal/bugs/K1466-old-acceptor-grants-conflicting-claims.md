# K1466: K1306 and K1307 remain while a replica runs release 0.6

- **State:** partly fixed; the rest ends with the upgrade
- **Found by:** a tester (a model) of the fix of K1306 and K1307
- **Test:** `tests/upgrade/test_claim_releases.py`; the expected failure is `tests/regression/upgrade/test_faults_of_previous_release.py::test_paused_append_does_not_undo_later_removal_at_old_node`

## Symptom

With two of three nodes upgraded, a write without a timestamp undid a later one that had waited in the other upgraded node, in 8 of 2,205 pairs on one machine (P9.1). Release 0.6 has this too.

## Cause

An acceptor of release 0.6 grants every claim. The two quorums may share no other acceptor.

## Fix

Since [a claim is a barrier](../arrival-claims.md#the-claim-is-a-barrier), it reaches all three replicas, so one upgraded acceptor refuses the second of two claims. That fixes the symptom above.

An origin of release 0.6 neither refuses the writes below a claim nor reports its uncommitted ones, and its coordinators make no claims. That ends when the shard's three replicas and the coordinators run 0.7, without a finalization.
Sending it the partition, for which it would report a position, was not built: a bulk load would evict its barriers, and it would then refuse all lower writes of the shard.

## Cost

None.
