# K253: A node that returns with lost moves ends recovered quorums

- **State:** fixed
- **Found by:** a model tester of the recovery and membership fixes
- **Test:** `tests/regression/recovery/test_return_with_lost_moves.py`, `tests/regression/recovery/test_return_of_lost_member.py`

## Symptom

A recovery loses a node addition in the surviving copy's region. When the absent node starts, 128 shards lose their quorum
(RECOVER.2). After lost additions in two regions, `QUORUM` reads through the added nodes missed acknowledged writes of 44 and 65 of
256 keys (P5.2). Repeating `recover` merged all rows.

## Cause

The returning record, or `merge_move` (`src/cluster/record_merge.cc`), assigns each replica to its lost target, which displaces the
recovered copy. `Holder::get_rank` puts the move count above the recovery's generation, so the recovery does not fence that target.

## Fix

- Holders are ordered by recovery first (`get_rank_order`), so a recovery fences the targets of moves that it does not know. A replica
  refuses a plan that lacks a move that it knows.
- The nodes raise the record's revision right after a recovery, and `recover` waits up to 20 s for that. A returning record no longer wins.
- A lost move returns only to a region whose node is down. Elsewhere the replica stays, and its move count passes the lost one, so the
  lost target's copy is merged or deleted.
- A returning node starts with the recovered record. With their own, lost targets would form quorums until gossip reached them.
- A merge displaces at most one current copy of a shard. Displacing two would hide their writes until the next merge.

## Cost

Lost removals and spares must always be repeated. If several lost targets return, a shard is merged several times, which can need
`--accept-undeleted-rows`. No format changes; releases 0.3 and 0.4 still order holders by move count.

## Evidence

The outage showed in 7 of 7 runs, and the stale reads in 2 of 2. With the addition in the absent node's region, neither showed.
`test_targets_of_lost_moves_serve_no_stale_reads[3]` got stale results before the fix, and passes with it.

## Since release 0.6

[Membership is never merged](../forked-catalogs.md). A node whose addition is lost exits and keeps its directory, which can be exported.
The copy of a lost move contacts the assigned nodes, and is frozen or deleted. `recover` hands the nodes the superseding record with its plans.
