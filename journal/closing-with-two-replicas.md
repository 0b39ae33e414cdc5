# Any two replicas close a timestamp

## Problem

An archive round waits until every shard has closed its end. Two replicas already closed for a third that was silent, rebuilding or evicted
([seals](stream-seals.md)). They did not for one that votes but cannot append ([F37](bugs/F37-full-disk-stops-archive.md)), or that `tidemark recover` has left out
([F38](bugs/K976-absent-node-stalls-archive.md)). One such shard stopped the archive of all keyspaces.

## A replica that votes but does not close

The other two seal its stream once their closable times have been over 15.5 s ahead of its own, or of its stream's closed timestamp, for 6.5 s. Healthy replicas differ by one
step of 10 s at most. The condition stays true while the replica's closable time stands still, so only the first step waits.

**Safety** needs no new argument. Seals never assumed that their origin has stopped: a silent one may be running, and conditional writes seal slow ones. Every acceptance already carried
a closed timestamp. Only the trigger is new, so it works in format 5 and beside release 0.6.

| Rejected | Why |
| --- | --- |
| A node with a full disk reports that it does not vote | It covers only the causes that the node knows, not a hung sync or an unreadable intent. It also needs that node to run release 0.7. |
| Seal after 5 s of any difference | Idle replicas stop up to one step apart, so every shard would seal each time it became idle. |
| Seal its unconfirmed tail too, as for a silent origin | An origin that still writes always has one. |

The stalled replica's own closed timestamp does not advance. Its node therefore sends the archiver away once another replica has closed, from 22 s on.

## A replica that a recovery has left out

Real closure is wrong here. A later recovery merges that copy and finishes the batches and decisions that only it holds, with their old versions. A closed timestamp would refuse
their parts, and would abort the batches whose intent is missing. A seal would void the copy's entries.

An archive's series ends at every recovery, so it needs less: a **provisional** closed timestamp T, which holds until the next one. Only the archiver's reads use it.

Let A and B be the voting replicas. A takes T = min(its closable time, B's) − 1 s from a status of B that names the same holders, once it has applied all that both had logged by then.

**Claim:** A has applied every write with a version up to T that takes effect before the next recovery.

1. **The left-out origin** is fenced by its generation. Its entries count only if A or B has logged them.
2. **Plain writes and intents at A and B.** An origin refuses them up to its next closable time before it searches, and the search now starts only once its earlier log records are durable.
   So the status with that time lists every accepted one as logged. After a restart, the age limit of 10 s refuses them.
3. **Batch parts** are accepted at any age, but only once all intents exist. An intent holds its origin's closable time from its acceptance until its removal, which follows the commit of the parts.
   With two replicas, a committed entry is logged on both. A later part is a repetition.
4. **Decisions** are committed at any age too. A decision has the version of its first ballot. If an acceptor has stored it within 10 s, its search sees it, by the wait in 2, and holds the closable time until the
   commit. In a shard that has been recovered, an acceptor ignores an older ballot. Without that rule, two paused acceptors could store a decision below T, and the next proposer would commit it.
5. **A later holder** of any region votes only after B has stored its claim, and so after that status. It then accepts no plain write or ballot that is 10 s old. The second that T subtracts covers its clock's error.

T is not stored. A change of holders resets it. It needs format 6, because release 0.6 has neither the wait in 2 nor the rule in 4.

**Not solved:** a batch that lacks an intent can be aborted only by a real closed timestamp, and its other intents hold T ([K1520](bugs/K1520-incomplete-batch-beside-left-out-node.md)).

## Who else needs a closed timestamp

| Caller | Rule |
| --- | --- |
| Counters | Nothing: [running sums](running-sums.md) bound their cost without folding. |
| Intents, Paxos state, reservations | The real one, which now also advances beside a stalled replica. |
| The fence collector | Still all three replicas of every shard. It waits so that no replica can return an old descriptor, and an absent one can. |

## Evidence

`ClosedPrefixTest` sends plain writes, unfinished batches and conditional writes of up to 1.25 times the age limit, beside pauses, crashes, slow disks and lost appends. It reads a replica's rows whenever
its timestamp advances, and compares them with the final rows up to that time, after the third replica has joined again. It fails without the partner's closable time, and without the wait for the
logged entries. It did not reach rule 4, which has a scripted test; nothing but a hung disk shows the wait in 2. The first version of rule 4 also dropped the probes of `SERIAL` reads, whose ballot is 1.


## Cost

Each closing step waits for one log sync. A stalled origin that still takes writes loses its uncommitted ones up to twice in 10 s, and their coordinators repeat them. In a shard that has
been recovered, a replica without a clock does not vote on conditional writes.
