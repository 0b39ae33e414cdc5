# K163: Unreleased changes of 0.5 did not work beside 0.4

- **State:** fixed
- **Found by:** a review of what 0.5 sends to 0.4
- **Test:** `tests/regression/upgrade/test_mixed_release_reads.py`

## Symptom

Reads through a node of 0.5 failed with `Unavailable` if their replicas ran 0.4 (P4.3). `recover` sent plans to nodes of
0.4, which ignore the fields that keep a last copy.

## Cause

Commit 24ba137 was written as if format 3 were unreleased. It moved the revision guards of a read request into the cell
selection, and took every node that answers `/v1/identity` for its own release.

## Fix

Read requests have the encoding of 0.4 again, and the new fields are in a second empty range. `/v1/identity` names the
newest format, and `recover` asks for nodes of 0.4 to be upgraded, as it does for 0.3.

The rest of what that commit stores or sends before finalization:

| Item | Releases 0.3 and 0.4 |
| --- | --- |
| Index in a log seal | Skip a seal with its data. Their own seals have none, so their gaps count as unindexed. |
| Summaries in every round | Merge them as before. Their own are no complete round (K159). |
| `repaired_gap_position` | Drop it, so the repair is repeated. |
| `lost_entries`, `has_unindexed_gap` | Ignore them, and report no losses of their own. |
| Guards beside a write's mutation | Ignore them (K11). |
| Floors and `change_micros` before format 3 | Replicate or preserve them. Both stay lower bounds. |
| `+` in `FLUSHED` | Parse it as a sign. |
| Table property `tidemark.max_cell_micros` | Ignore it. A file without it is unbounded. |
| `state/disk-id-copy` | Ignore it. The first file has precedence. |
| Last field of the boot record | Release 0.4 maps only the part before it. |

## Evidence

Both cases with 0.4 failed without the fix and pass with it, as does that case of
`tests/upgrade/test_mixed_recovery.py`. The table comes from reading the code; the upgrade cycle runs from 0.4 in formats 2 and 3.
