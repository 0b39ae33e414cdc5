# One previous release

## Problem

Release 0.5 ran beside 0.3 or 0.4, in any of four formats. Mixed releases caused 23 of its 271 bugs. Each fix added a protocol that existed only
for them: forced forks, deferred statuses, a probe that old releases never serve, relabeled logs, a limiter of row growth. Seven bugs could not be
fixed that way (K11, K99, K105, K124, K172, K173, K204), because a node of 0.3 might be running at any time and ignores every new rule.

The simulation also spent its time there. It started in format 1, 30% of the seeds never left it, and most scripted tests ran only in it.

## Options

| Option | Result |
| --- | --- |
| Keep formats 1 to 3, and add 5 | Three peers and five formats. The seven bugs stay. |
| Run beside 0.5 in any format | The protocols stay, because a node of 0.5 in format 2 may still return to 0.3. |
| **Run only beside 0.5, in format 4** | Chosen. An operator finalizes 0.5 first, as CockroachDB requires. |
| Also delete the old decoders | Wrong: finalization converts no table file, log or backup. |

## Decisions

**The cluster's format decides, not the directory's.** A node that was down during the finalization has an old manifest and an old record. It asks the
members, and starts if they report format 4 or later. If none answers, it exits. Waiting was rejected: after a restart of a whole old cluster on 0.6,
every node would wait forever, with the remedy only in its log.

**Format 4 is activated just before the node connects.** Activating it when the directory opens was the first plan, and is wrong twice. The boot
record must be distrusted by the old manifest, since 0.3 may have run. And a directory without a founding id may belong to another cluster, which would
then be finalized by its return.

**`cluster.initial_format` below 4 is refused by `init`, not by the configuration.** The value is part of the cluster's identity and must never
change, so refusing it in the parser would lock out every cluster that was founded with it.

**Messages of old formats are still decoded.** A node of 0.5 that missed the finalization sends them until its first message in format 4 arrives.
Storage keeps its three format checks too, because a directory is opened before it is activated, and the decoder tests write old bytes with them.

**Damage no longer blocks a rollback.** Release 0.5 repairs it. A node that a recovery has fenced always does.

## What format 4 may hold

The 81 fixes after `4139d54` were written as if format 4 were unreleased.

| Change | Effect on 0.5 |
| --- | --- |
| `is_quorum_maximum`, `is_complete_at_cut`, the disk usage in move reports, new status fields | None: absence means the old behavior. |
| The list removal marker | None: it is the tombstone of an element that does not exist. |
| `ordered_encoding.cc`, `ballot.cc` | None: the stored bytes are the same. |
| The restore id `cancelled` | It matches no restore, as intended. |
| Holders ordered by generation / 256 | The two orders differ only after a recovery, so `recover` and 0.5 must exclude each other. |
| `has_accepted_loss`, `is_version_bound`, `settled_lead_micros`, copies of single fields | 0.5 drops, overwrites or ignores them, so format 4 cannot rely on them. |
| Statement ids with hinted types | A statement that is prepared again on the other release is refused without effect. |

## The roll tests

Both were expected to fail at times, for two reasons that the roll does not cause.

K133 needs only a stall and a hot cell. With three nodes of 0.5, no restart, and 30 pauses of a node for 250 ms, the load generator had 1 of 2,961 writes
refused, and 0 of 2,971 without timestamps (one run each). It now sends none in these tests, and any refusal fails them.

[K271](bugs/K271-unanswered-append-in-roll.md) remains between two nodes of 0.5. The stock driver therefore sends its timestamps only during the rollback,
in which both releases coordinate too. Exempting timeouts by host was rejected: if the waiting coordinator is the next to stop, the error changes.

## Found on the way

Moving the scripted tests to format 4 exposed [K390](bugs/K390-recovery-deletes-unconfirmed-entry.md). It also showed that `drops_appends_from` had dropped no early
appends, and that no compressed snapshot reply was fuzzed by its own type.

## Cost

An upgrade from 0.4 or older takes two rolls. Three states that only the binaries of 0.3 and 0.4 can write are now covered by unit tests instead of cluster tests:
broken user types, summaries without a flag (K159), and fragments after a block repair (K52, K54).
