# K9: A repair waits forever for a lagging, empty or lost replica

- **State:** partly fixed
- **Found by:** the simulation, and a model tester of storage
- **Test:** `tests/regression/damage/test_blocked_repairs.py`
- **Known issue:** A range damaged on two replicas stays unreadable while the third lags beyond `log_cap_mib`; run `tidemark repair --accept-loss`. Damaged Paxos state beside a lost node blocks its replacement; run `tidemark recover --remove-absent-nodes`.

## Symptom

Three waits never ended: for an intact replica that needs a snapshot of the damaged ones, for an empty replica that needs one
too, and for the Paxos state of a lost node. No command ended the second.

## Cause

A snapshot fails at a damaged range, and a replica that is being rebuilt answered a repair like one that is briefly
unavailable.

## Fix

A joining replica now replies that it has no copy. The range is reported as lost, and `repair --accept-loss` merges what
remains.

The other two waits stay, because ending them unaided could lose data. The bad blocks may have held writes that the lagging
replica missed, and nothing records which writes a block holds. A decided Paxos value may have been only in the bad block and
on the lost node.

## Cost

One optional field in a reply, which earlier releases ignore.

## Evidence

All three tests failed before the change, and the second passes with it.

## Deterministic test

The test of the Paxos state had passed unnoticed, under a mark that allowed it: it damaged the first occurrence of the cluster record's
key, which is the learned copy, and the acceptor's row had moved to the next block. It now damages every occurrence.
