# The features that release 0.7 leaves out

## Problem

The work that followed release 0.6 mixed fixes and speed work with ten new features, and release 0.7 only fixes bugs. Its separate
commits were lost. The commit "Add the fixes, speed work and features that followed release 0.6" holds its final tree.

## Options

| Option | Result |
| --- | --- |
| Start from 0.6, and pick the fixes | Not tried. The features would not have been in the history. |
| Commit the tree, and revert the features by file and by hunk | Chosen. Each feature can return with `git revert` of the commit below. |

## Reverts

| Commit | Feature | Its design |
| --- | --- | --- |
| "Revert S3 storage and encryption of backups" | S3, encryption | [s3.md](s3.md) |
| "Revert the features that release 0.6 does not offer" | The change feed | [change-feed.md](change-feed.md) |
| The same | `usage`, the storage quota | [usage.md](usage.md) |
| The same | `diagnose`, the status history, tracing, `system_views.clients` | [diagnosis.md](diagnosis.md) |
| The same | `erase` | [erasure.md](erasure.md) |
| The same | DNS names | [dns-names.md](dns-names.md) |

K977 to K980 and K1000 were bugs of those features, and left with them. If the features return, their encodings need a format: the reverted
code gates them by format 5, which release 0.6 runs without them.

## What stayed

- The status reports slow disks, refused connections and moves that wait for a node, because `healthy` and `balanced` were wrong without that.
- The counters of peer messages, dials and handshakes, which the profile of the large cluster reads.

## What release 0.6 could not read

That work took itself for release 0.6, and gated its messages by format 5. A reading of its whole difference to `88dd83d` found these:

| Change | Beside release 0.6 | Now |
| --- | --- | --- |
| `is_retry` in the middle of a late write check | Each side misparsed the other's checks. | Message 56, in format 6 |
| The floor survey took field 5 of `CatalogRequest` | Neither side answered the other's survey. | Field 6, in format 6; field 5 is answered again |
| A lease could lag by 3 s instead of 2 s | A coordinator of 0.6 waits 2 s, so a read could miss a write. | Leases keep 2 s |
| Regional probes | The reply lacks the fields that validate the rows. | Format 6 |
| The idle query of a `SERIAL` read | A proposer of 0.6 ignores it, and the read aborts pending writes at once. | Format 6 |

The first ballot and the second vote of the catalog's Paxos need no gate: release 0.6 ignores their fields and takes the slower path.
