# K253: A node that returns with lost moves ends recovered quorums

- **State:** open, not reached
- **Found by:** a model tester of the recovery and membership fixes
- **Test:** `tests/regression/test_return_with_lost_moves.py`
- **Known issue:** If `recover` has continued from a disk image older than a `node add`, an absent node's return can end the moved shards' quorums, and `QUORUM` reads through the added nodes can be stale. Run `tidemark recover` again at once.

## Symptom

A recovery loses a node addition in the surviving copy's region. When the absent node starts, 128 shards lose their quorum
(RECOVER.2). After lost additions in two regions, `QUORUM` reads through the added nodes missed acknowledged writes of 44 and 65 of
256 keys (P5.2). Repeating `recover` merged all rows.

## Cause

The returning record, or `merge_move` (`src/cluster/record_merge.cc`), assigns each replica to its lost target, which displaces the
recovered copy. `Holder::get_rank` puts the move count above the recovery's generation, so the recovery does not fence that target.

## Evidence

The outage showed in 7 of 7 runs, and the stale reads in 2 of 2. With the addition in the absent node's region, neither showed.
