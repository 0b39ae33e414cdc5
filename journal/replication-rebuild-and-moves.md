# Rebuilds, old disks and moves

## Rebuild without the cluster record

The design made a replaced disk a change of the cluster record. The record lives in a shard that may itself be the one
that is rebuilding, and a rebuild needs both peers anyway. So the peers decide: the new disk claims a generation, and
both store it. The cluster record only says which node may claim.

Snapshots are always merged, never swapped in. One mechanism then serves a laggard, a rebuild, a move and a fork, and a
transfer needs no RocksDB snapshot. It is safe because nobody purges a tombstone that the receiver has not flushed.
Acceptor state is stored as records whose version is the ballot, so merging two snapshots keeps the highest promise.

## The window for a restored disk

A restored disk is valid in every local respect. It is detected unless every peer that saw its lost progress is
unreachable, or has itself crashed since and lost its last observation. Witnesses are kept per disk, so any peer of any
shard of the node detects it, and each restart waits up to 1 s for the second peer.

| Option | Cost |
| --- | --- |
| A restarted replica waits for both peers | With one node down, restarting a second makes the shard unavailable until the first returns. Restarts are common; restores are rare. |
| Strong reads wait for both peers | Every strong read fails while one replica is down, which is the case that replication is for. |
| Recognize a copy by its files' inode numbers or change times | Misses volume snapshots, which are the usual restore. A moved directory would wait forever for a peer that is lost. |
| Two more witnesses in the node's own region | Added in 0.3, at two messages per second. The replicas that witness a disk are all in the other regions, so one region that was down and one that is cut off had been enough. |
| Accept the rest | Chosen. Reads can be stale inside it. With three nodes there is no further witness. |

Inside the window, writes are still not lost: the fork is found when the witness returns, and merged. One seed in ten
runs this way and checks convergence and every acknowledged write.

## Moves

A plain rebuild on the new node leaves two voters for the whole copy (minutes at 156 GB). So the target first copies the
outgoing replica, and takes over its acceptor state and pending entries after the fence.

- Draining the outgoing replica's pending entries first was rejected: once a peer has fenced it they cannot commit, and a
  client may already hold an acknowledgement for them.
- Treating them as committed was rejected: they would be on the outgoing replica and its successor only, and the outgoing
  one is about to be deleted.
- The outgoing replica alone is not enough proof. Cut off from its peers, it may not know that it was already replaced.
  One peer must also have fenced it as the direct predecessor.

## Rebuild rate

[snapshot-speed.md](snapshot-speed.md) explains why a rebuild now copies only one peer in full, and how the copy became fast.
