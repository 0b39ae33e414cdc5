# When a replica votes, and when a copy is deleted

## Problem

Release 0.3 had two rules, and operators' accidents broke both.

- A restarted replica voted after 1 s with the word of one peer. With the other peer down, a restored disk served stale
  `QUORUM` reads, and its acceptor let a second table take an existing name.
- One replaced shard discarded the whole disk. Two nodes that ran 8 s on empty directories both discarded their intact
  disks afterwards, and the shards that they shared never regained a quorum.

## Evidence after a process crash

| Option | Verdict |
| --- | --- |
| Inode numbers and change times, stored in the data directory | `rsync --inplace` and a file system's rollback keep them. |
| The kernel's boot id and mount id alone | Blind to a directory that is replaced, or renamed away and back after the node ran on another. |
| **A record in `/dev/shm`, named after the node** | Chosen. It has the log position of the last sync, which costs one atomic store per batch, and no copy of the disk includes it. It needs no new format, so it also works before `upgrade finalize`. |

The record has a flag for each shard. With one flag for the node, a restored disk that waits would be trusted after its next
process crash.

A record whose position the log lacks proves that the disk is old. That is deliberately not used: restoring all nodes from
copies of one moment is legitimate, and would then need `tidemark recover`.

## Evidence after a reboot

A token must be single-use, and a neighbor can only revoke it when it hears from a later boot. So all neighbors named in the
token must return it, and the boot record counts again only after one of them has answered. Otherwise a boot could vote
on its record while cut off from its neighbors, and leave the token valid for the copy of the stopped disk.

A three-node cluster has no neighbors. Its peers cannot hold tokens: one peer's token is wrong if that peer missed the next
boot, and both peers' tokens are no better than both peers.

## Both peers are not enough

The design took the word of both peers as proof. But a peer knows only the log positions that reached it. It can miss

- a Paxos vote, which goes to the proposer;
- a receipt, which goes to the coordinator;
- an acknowledgement that it received and had not logged when it lost power.

| Option | Verdict |
| --- | --- |
| A vote waits until a peer has logged its position | One more WAN round trip in each Paxos phase. |
| Take a new generation at each such boot | Also ends quorums in flight. But it races with the claim of a move's target, and two holders with one generation defeat the fence. |
| **Resynchronize: merge both peers' Paxos state, and receive their pending entries, before voting** | Chosen. It costs two small snapshots per shard, only on boots without evidence. |

Two executions remain indistinguishable. If two disks of a shard go back in time and the third replica and all neighbors missed
their progress, nothing shows it. And a vote that was in flight can complete a quorum with a peer that handles the request only
after the resynchronization; that needs a crash, a restore and a restart within one request's timeout.

## Old disks

A peer keeps one position per disk, and overwrites it once the old disk's log has passed it. All replicas of the node, on all
loops, must therefore become outdated atomically. A flag per shard would need a barrier across the loops and a new stored
field. Instead the node stores a new disk id and restarts: a replica whose holder names another id is outdated.

Every complete copy, whether old, replaced or moved away, is now deleted by one rule (`replica/displacement.cc`). A vector is not
enough for it, because a jump covers the sequences that it skips. The peers therefore also report whether they skipped the copy's
entries, and each recovery records what it kept.

## Recovery

The first design had three operations: trust a waiting replica, rebuild from one survivor, and choose between histories.
Trusting without fencing lets the absent peer return into a history that may contradict its votes. One operation replaced them:
the kept copies take a new generation, and every other region becomes vacant. The price is a full rebuild of the absent peer.

Two current copies only need catch-up. In every other case the kept copies merge each other's stores, with the mechanism of forks,
and all streams continue at the clock's sequence, so that no node's read floor waits for a lost entry.

## Directory accidents in the simulation

The `accident` scenario's row store is in memory, so it has no parts to mix. The `directory` scenario instead runs the start-up
planner, survey, layout, log, journal and stamps on simulated disks, with a one-file row store and without replication. Its checker
reads no stamp: it follows the ancestry of the writes that a node serves.

It found that a node counted the votes of a peer that ran on a foreign directory, and so set its parts aside too early (1 in 30
seeds). Before format 3 both clusters have one cluster id; the node now compares founding ids.

It also found that `rows/` from the history that a restore abandoned can reach the flush sequence of the new one, and was then served
beside a log that no longer held the writes between them (1 in 2,500). The same held for `journal/`. A stamp may now be no later
than those that are written before it.

## Wrong guesses

- A recovery during a move left the outgoing replica resynchronizing while the target already claimed it, so neither could vote
  (9 of 250 seeds). The target now ignores an outgoing replica in that phase.
- A returning copy was compared by its committed entries. But a replica does not log every commit, so after a restart an
  acknowledged entry is pending again, and 20 such writes were deleted in a cluster test. The simulation's checker tolerated
  pending entries. After a recovery that may lack writes, the logged entries now count.
- A copy that missed an interrupted recovery looked replaced, so the repetition announced a loss (1 in 1,000 seeds).
- A fenced copy kept catching up, and then seemed to hold entries that the recovery had left out.
- So did a restored copy that imported a late backlog reply, requested by its node's previous boot, before any status (1 in 37,500 seeds).
- A source whose log lacked one entry was not asked again after a backlog had supplied that entry. A move's target then never
  fetched what lay beyond the outgoing replica's gap, and a concurrent rebuild waited for the target (1 in 83,750 seeds).
- An interrupted recovery recorded only the entries of the copy that had applied it, so the absent copy seemed to conflict after
  the repetition (1 in 140,000 seeds).
- Closed timestamps from before a merge still permitted purging during it, and the replicas ended up different (1 in 140,000).
- A gap was taken for a lost entry unless another copy's applied prefix covered it. Two intact copies can have complementary gaps.
- The boot record was named after the peer address alone, and not locked. Nodes in different network namespaces can share
  both the address and `/dev/shm`, and then set each other's flags. That is the likely reason why waiting replicas proceeded in one
  audit trial.
- Random seeds reach 4 of the 11 planted bugs of these rules within 600 seeds; scripted tests catch the other 7.

## The exchanges with neighbors

### Disk marks (protocol 6, shard 0)

A node sends a [`DiskMark`](../docs/replication.md#verifying) to the next two members of its region: each second while its
log grows, and otherwise every ten seconds. The receiver keeps the latest in memory. If it has one of the same disk from
another boot, it replies with that instead, until a message names that boot as `checked_boot_id`.

### Shutdown tokens (protocol 7, shard 0)

A node sends a `TokenMessage` (`shutdown_token.proto`) to the same two members: `DEPOSIT` after its log has stopped, and
`REDEEM` at each start until they reply. They return the token to the first boot that asks.

## A recovery after an incomplete merge

Accident seed 191300827 at `b17a29e` lost three committed keys. A recovery kept nodes 2 and 3 and sealed their vectors, and node 2
lost its disk before node 3 had fetched its records. The next recovery took node 3's sealed vector as proof that it held all
entries of node 1. The first recovery's `kept` vector included node 2's entries, so node 1 agreed and deleted the last copy.

| Option | Verdict |
| --- | --- |
| Spread `kept` with snapshots instead of statuses | Exact, but changes the protocol |
| Only keep outdated copies after an incomplete merge | A copy that is absent from that recovery is still deleted |
| **Also record a zero `kept` vector** | No new field. A returning copy is `conflicting` even if it is redundant |

The planner detects an incomplete merge from the holders and fork counts. It cannot once a new disk has claimed the lost
copy's region, which takes two other verified replicas. Both cases of `InterruptedMergeTest` lose an acknowledged write without the fix.
