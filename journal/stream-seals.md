# Two replicas seal the stream of the third

## Problem

An entry that only its origin has logged commits whenever the origin returns. The two other replicas therefore could not know where that
stream ends. That caused [K441](bugs.md), in which a plain write takes effect below a conditional write, and it stopped all closed
timestamps and all purging while one replica was absent.

## Design

A seal is one instance of Paxos per stream. E is the origin, and A and B are its peers. The ballot is a version, the **term**. The value is
either "the stream ends at F" or "E keeps its entries". Only A and B together can choose the first. E and either peer can choose the second.

| Step | A peer | Durable |
| --- | --- | --- |
| Fence | Raises the term to X, logs no entry sent under a lower one, and reports its logged vector | The term |
| Accept | Has both reports, and takes the higher position as F | X and F |
| Vote | Holds F, and has not abandoned X | No: a restart abandons X |

## Invariants

1. **An acceptance is true whether or not it is chosen.** Both peers were fenced at X with nothing after F, so no entry after F that E sent
   under a lower term has a second copy, or will get one. E may void those entries on one peer's word.
2. **An abandoned attempt is never a seal.** A peer votes only while its attempt is open, and reports an attempt as abandoned only once it is
   closed for good. That report includes the highest acceptance that the peer knows, and the peer has voted in every seal.
3. **E decides once per term, durably, before it sends under that term.** It obeys any acceptance above its own term, and ignores the others.
   So it voids after every seal, and never voids an entry that it sent under a later term.
4. **E accepts no plain write up to its term.** With 1 to 3, a seal (X, F) means that no such write after F takes effect.
5. **A new or resynchronizing replica takes the records of both peers**, as abandoned, before it logs an entry that may be pending. The target
   of a move takes those of its source, and the term with the pending entries.
6. **A write with two receipts keeps two copies.** Receipts combine only under equal terms of their senders' streams, so the peer's entry precedes its fence. An
   acceptance waits until those entries are on two replicas.
7. **Any two replicas serve.** A peer that hears E abandons an attempt that is 500 ms old.

After voiding, E acts as after a restart: it raises its tail fence, takes what a peer holds, and jumps.

## Cases that shaped it

| Case | Consequence |
| --- | --- |
| E restarts, and its jump skips an entry that only A holds. Then E stops again. A and B cannot tell whether that entry was acknowledged. | F includes it. B takes it despite its tail fence, but only after it has logged the acceptance, which voids the jump. |
| A rebuild or a log repair requests E's pending entries, and the reply is delayed past the seal. | The reply names the term of each pending entry. |
| Log damage takes the record that voids, and the jump. | Every later state repeats the voided range, and a repair commits no entry before a gap between runs. |
| A restarted E counts its pending entries as visible. After voiding them, its snapshots passed that bound on, and `recover` saw entries that no copy holds. Seven of the first 1,800 seeds found it. | Voiding lowers the bound. A first fix in the copy report alone missed the peers, whose reads would also have waited for E. |
| Receipts first carried one hash of all three terms. Each closing seal then kept the two remaining replicas' receipts apart for a moment, and a write took 229 ms instead of under 88. | A receipt carries the terms, and the third stream's does not count. |

## Rejected

| Option | Why |
| --- | --- |
| A fence on sequences, as the tail fence | A restarted E jumps above any such fence, and knows nothing of the version bound. |
| Replacing E's generation | A slow E would rebuild the whole shard, and could not acknowledge meanwhile. If A then failed, the shard would have one voter. |
| The peers append a jump to E's stream | It must not apply before both have logged it, so it needs the same three steps, and E's unknown sequences as well. |
| An open-ended seal, with the bound chosen when E returns | One peer's answer would then hold only together with the other's. A fixed term is a fact that either can report, and an extension costs one more attempt per second, off the requests' path. |

## Closing without E

An acceptance also names a closed timestamp C, which binds E for batch parts too. C must not pass an unfinished batch or decision.

| What E alone may hold | Why C is safe |
| --- | --- |
| An intent | It is a plain write. C is at most the term of an earlier seal whose F both peers have applied, so the intent is void, or has lowered their closable times. Hence two seals; in a long outage each serves as the first of the next. |
| An accepted Paxos value | One vote chooses nothing, and a value takes effect only through its commit. After its return, E ignores values up to C, or its own closable time would wait for a commit that every origin refuses. |

The closable time could miss an intent that was applied during its search, or that came in a snapshot. That was harmless while the intent's
origin had to agree. Both now lower it. An idle shard stops sealing, because the closable time advances only after writes.

## Purging without E

| Option | Verdict |
| --- | --- |
| Evict E: a vacant holder of the next generation | Chosen. An outdated copy already answers nothing, merges nothing, and stays until two voters cover it. |
| E keeps its vote, and replaces its rows on its return | Better availability, since E could acknowledge at once. But every snapshot, scrub and read from E would need a check against the peers' horizon, and its vectors would have to shrink. Not built. |
| Evict after a time | It costs redundancy although no disk fills. The growth of the log bounds the garbage, so it alone decides, after a minimum of 20 s. |

The price: from the eviction to the end of E's rebuild, the shard needs both other replicas. Both must agree before either evicts, and both must
have stored the eviction before either purges. The count of log bytes starts again when a remaining node restarts.

Three nodes, 8,000 appends per second with a TTL of 3 s, `log_cap_mib = 64`, on a shared machine: purging stopped for good when a region went
down. It now resumes within 30 s, at its earlier rate, and the store stays between 90 and 162 MB.

## Evidence

The scenarios `seal` and `seal_damage` add random seals to the faults of `replication` and `damage`. They write keys to single origins, and
require that the keys up to a sealed version never change after a replica has applied F. `planted_bugs.py` has a bug for each rule.
On the simulated reference WAN, the first seal takes 121 ms between regions 60 ms apart. Later requests are answered inside the call.
The scenario `outage` evicts replicas beside further faults and moves.
