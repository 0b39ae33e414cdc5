# Founding, cluster identity and partly restored directories

## The problem

Release 0.3 had no moment of founding. Any three empty replicas started their shard, and the cluster id was a hash of the
configuration. Three accidents followed, each seen on a running cluster:

- Nodes that started without their volumes founded the cluster again. When the volumes returned, every copy was deleted.
- A directory of an earlier cluster with the same configuration made the healthy nodes set their data aside.
- An old `rows/` beside a current log passed every check, because peers remember only the log's position. The log no
  longer held the deletes, and the peers had purged the tombstones, so the rows returned.

## Founding

| Option | Result |
| --- | --- |
| A `bootstrap = true` key | It stays in the file, so the next start on empty directories founds again. |
| An offline `format` on each machine, as in TigerBeetle | Safe, but 300 commands, and a replaced disk needs a different one. |
| `init` on one node, as in CockroachDB, and any member with the record may start a shard | In a cluster of six, three nodes without volumes fetch the record from the others, and start 64 shards empty. |
| `init` names the disks that may start shards | Chosen. |

An empty node draws its disk id in memory and writes nothing until it has a record. So no copy of a directory from before
`init` is a founding disk, and a volume can be mounted while the node waits. A shard needs two founding disks: with one, a
node that crashed before it logged the founding could later start the shard with two replaced disks.

`init` needs every founding member, because the one that is down may hold the cluster. It cannot see members that were
added later, so those offer their address to members that are down. That takes about six seconds, during which an `init`
against founders that have all lost their data succeeds. The two clusters then refuse each other.

### Reserving the disks

An id in memory is lost if its node exits between `init` and the creation of its log. With two such nodes the cluster never served ([F48](bugs/F48-init-names-disks-that-never-exist.md)).

| Option | Result |
| --- | --- |
| Create the directory and store the id when the node starts to wait | An image of a waiting machine would be a founding disk for good, and could later start a shard empty. |
| Only check at the start that the directory can be created and locked | Leaves the crash just after `init`. |
| `init` first asks each founder to lock its directory and store a new id | Chosen. Each attempt draws new ids, so a copy that was taken after a failed `init` is no founding disk. |

## Clusters of older releases

Their id must stay while they can roll back. The first upgraded node adds a random `founding_id` to the record, which
0.3 preserves. That alone cannot tell a foreign directory from a member that has been down since before the upgrade.

| Option | Result |
| --- | --- |
| Refuse directories without the id after finalization | Breaks `upgrade finalize --down-node`. |
| Compare known disk ids in the peer handshake | Nodes that share no shard know no common disk, and gossip would spread a foreign record through them. |
| The starting node compares disk ids over the admin port before it opens the peer network | Chosen. It costs one round of requests, on the first start only. |

Peers on 0.3 cannot answer, so a foreign directory is detected only once another replica of its shards has been upgraded.

## A foreign directory after membership changes

A node refuses its directory if most members that answer belong to another cluster. The black-box test found a tie: of the two other founding
members in the foreign record, one had been replaced. The node then ran on that directory, without a quorum. It now also asks the members of the
other record. If no other founding member remains, the foreign record leads to nobody, and the node waits for its peers without voting.

## Parts of different ages

| Option | Result |
| --- | --- |
| Look for a gap between the checkpoint and the log at replay | A lagging replica has such gaps too. |
| A generation counter in each part | Needs two rounds of writes to be safe against crashes, and rebuilds also when nothing is missing. |
| Stamps with lower bounds on each part's progress | Chosen. They hold after any crash and after a rollback, and are checked without opening anything. |

The first version wrote stamps only after a flush. The black-box test then restored a journal from between a flush and its
stamp, and the node quarantined five stores. Now `rows/` is also stamped before each flush. A flush costs five
writes of one sector and a directory sync, none on a request's path.

0.3 set an incomplete directory aside at once. With `log/` on a volume that is missing on all nodes, that left three empty
nodes and a manual repair. A node now waits until two other replicas vote, and starts by itself when the part returns.

## Recover

The command line talks to every node and plans centrally, because the cluster may have no quorum for anything. Replacing
lost machines needs a change of the record, whose shard may be among the lost. Starting moves was not enough: finishing
one needs the quorum that the move is to restore. So the record is rewritten with the new placement and a revision that is
100,000 higher. Removed members become `DEPARTED` at once; as leaving members they would delete their copies on return.

An empty time server waits for a majority with a ceiling. The first recovery from one survivor therefore restored every
shard and no clock, so that is a problem kind of its own.

## Recover beside release 0.3

A lost disk plus a peer's power loss needs `recover`, and the command refused to run while any node had release 0.3.

| Option | Result |
| --- | --- |
| Roll the waiting node back | It works, because 0.3 votes without evidence. But no message can explain the risk, and a node with damaged ranges cannot roll back. |
| Upgrade every node first | `upgrade roll` refuses while shards lack a quorum, so up to 300 restarts by hand. |
| Send the ordinary plan | A 0.3 replica cannot take the new generation, so it would be fenced and discard its disk. |
| The operator's confirmation counts as a shutdown token | Chosen. It changes no stored or wire state. |

The last covers only shards with two usable copies. For the others the command names the 0.3 nodes of those shards.

## Small files

| File | Before | Now |
| --- | --- | --- |
| `manifest.json` | Any damage stopped the node, and a flipped bit in `"active_format": 2` finalized it. | Written again from the cluster record. |
| State files, stamps, `FLUSHED` | A checksum mismatch was tolerated, but a read error stopped the node. | Both are damage. |
| `FLUSHED` | It has no checksum. A changed digit looked like a truncated `MANIFEST` or a partial restore, and cost the disk. | `CHECKPOINTS` has the number with a checksum. |
| `state/disk-id` | Its loss rebuilt every replica. | A second copy. |

A checksum or a second copy of the manifest would not protect directories that 0.3 wrote, and would go stale after a rollback.
The list of features is redundant enough: no flipped bit passes the consistency check and raises the format. A node that restores
its manifest in the middle of a finalization forgets that it was to refuse 0.3, like one named in `--down-node`.
