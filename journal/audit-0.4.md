# The second audit of release 0.4

A reader who had written none of the release checked every loosened test, tried the promises with new workloads, and ran the
[audit](black-box-audit.md) against faulty servers. The load average was 20 to 140.

## Changed tests

| Change | Was the test wrong? | Is the replacement as strict? |
| --- | --- | --- |
| `67ac3b9`: no conflict over a cell that a third write deleted | Yes. In seed 688161472, write 23747 had deleted the only row that the two writes shared, and P6 orders writes per attribute. | No: it also excused a later *write* of that cell. Tightened. The check of each cell's value was never loosened. |
| `6626853`: the key ledger reads the logs | Yes: it excused keys by count. | Stricter. |
| `eade653`: the damage scenario runs `recover` | The requirement changed: replicas with an unindexed gap wait, and must still lose nothing. | Its last round accepted a reported loss even if it had damaged nothing. Tightened; 1,500 seeds pass. |
| `b9597fd`: memory limits of 120 MiB | Nodes now refuse 64 MiB. | Stricter for the audit and for large rows. |
| `4787faf`: no P9 and P10 beside release 0.3 | Yes: 0.3 fails them by itself. | No randomized cluster test then checked P9 or P11 between the upgrade and finalization. The audit now does. |
| `330711c`: the clock tests wait 3 s | Yes: `Unavailable` has no effect. | Yes. |
| `3badc4d`: a client clock up to 7 s behind counts as a fault | Yes; [write-order.md](write-order.md) has the indistinguishable executions. | For wrong answers. Such a client can be refused on a healthy cluster. |
| `d45e910`: a backlogged connection is read | The design changed. | Yes: fairness and the pause are still asserted. |
| `b4a4431`: a simulated commit takes at least 4 KiB/s | Yes: 1.6 KB/s is outside P2's assumption. | The check is unchanged. |
| No foreign directory without another founding member | Yes: that node can reach nobody. | No test shows that it then waits without voting. |
| The audit runs `recover` | Yes: P7 requires that wait. | Yes. It needs 30 s, a lost disk and a peer without evidence, and every acknowledged write is still required. |
| `test_finalization.py` runs `recover` | Yes: a killed node of 0.3 leaves no evidence. | Yes. |

Audit seed 929857340 reported a `WRITETIME` 30 ms below that of an earlier write to another table. The cluster time led the wall
clocks by about 130 ms, and all writes of one connection were dated that much too early until it was recalibrated. No value was lost.
The checker allowed for that during a connection's first 10 s, but nodes count 16 windows with requests, and this node had been paused
for 14 of the 21 s. The checker now counts 17 windows with an acknowledged write.
It still allows only 0.2 s, so a cluster time that leads by more can cause a false report.

An independent review compared that change with `clock/calibration.cc` and [the documented windows](../docs/write-order.md#wrong-client-clocks),
without rerunning the seed, and **accepts it**. Only a request closes a window, so 10 s was never promised. An age of 130 ms may be
speculative and needs 8 late writes, which justifies counting only writes. The 17th window closes the documented 16, and a busy connection
is now checked exactly after 8.5 s. Three weaknesses remain:

- A connection with fewer than 17 such windows keeps the allowance for life. It applies to `WRITETIME` and to the order of writes without a conflict.
- The checker counts by send time and nodes by arrival time, and a resend restarts a node's count of late writes. Both can cause a false report, but hide nothing.
- The recalibration after 3 agreeing windows is not checked, as before.

A second check of `b4a4431` replayed batch seed 174800454 without the minimum rate and with a 120 s timeout, and the seed passed.
The last rebuild committed 41 KB as 242 files in 16 s, and no two commits were more than the drawn 98 ms apart. So the test was wrong:
the simulated disk was the bottleneck, which P2 had already excluded. The check is as strict, but the generator is narrower for the
3 of 32 seeds with files of 128 or 256 bytes. Larger files still take up to 100 ms. The minimum rate guarantees only 120 KiB
in 30 s, so a larger rebuild can still cause a false report.

## The tests of truncated segments (`e09290c`)

The requirement changed, so the old expectations were wrong. These test changes were reverted with the commit; the stricter helper stays.

| Change | Is the replacement as strict? |
| --- | --- |
| `segmented_log_test`: `DataLoss` at open or read | Yes. Every truncation must still be detected, and a missing file still at open. A new test requires the exact batches and one unindexed gap over three boots, but only for the last segment. |
| `test_truncated_segments.py` replaces the manual steps | Stricter: the same truncations and row checks, plus clean shutdowns, a second boot and no serving before `recover`. The case that needs both peers fails without the truncation, as it should. |
| `test_corruption.py`: the disk is kept | For rows, yes. For the disk, no: it passed on a binary from before the commit, which discarded the disk. |

`assert_disks_kept` looked only for `lost/`, which a completed rebuild deletes.
It now also searches the logs for the lost-disk report. The old binary then fails, and the 45 tests of the files that use it pass.

## A refused write after a restart (seed 834277190)

At `76bc3ae`, the audit reported "P14 clock: a node lost its clock" for four writes. **The node had its clock; the error message is wrong.**
Node 4 had restarted 3 s before one of three time servers was killed, and acknowledged other writes throughout. All four writes
came from clients with a stepping clock, within 5 s of the restart.

A backward step can date a request before the node's first clock bounds. `VersionAssigner::assign_version` deliberately gives it no
version, because the cluster time may have jumped since. `RequestStamp::get_version` returns `nullopt` both for that and for missing bounds,
so the write waits 1 s and gets `Unavailable`, "The node's clock is not synchronized with its peers". It has no effect.

The history has no client timestamps, so the step in this trial is inferred. Three local nodes reproduce the error:

| Write | Result |
| --- | --- |
| Step of 6 s, 2.3 and 3.3 s after a restart, all time servers running | That error after 1.01 s, and no row. Timely writes on the same connection succeed before and after it. |
| Step of 1 s, 3.3 s after the restart | Acknowledged |
| Step of 6 s, 8 s after the restart | Acknowledged |
| Step of 6 s, five times while a time server is down | Acknowledged |

**Not fixed**, and the check is unchanged, so the audit can report this again. The fix is a separate result and message for an undated
request, in plain and conditional writes. It affects the calibration, which assumes that a refusal outlasts a window. By the code, each
10 ms retry of that wait also counts as a late write, so one such write satisfies the thresholds of 3 and 8 writes.

## Faulty servers

`make fault-test-planted-bugs ARGUMENTS=--audit`, with up to four trials of ten faults:

| Promise | Server | Caught in trial |
| --- | --- | --- |
| P9 | Release 0.3; ignoring the driver's timestamp | 1; 1 |
| P10 | Reading without the leases of peers and witnesses | 4; the black-box fault test needs 1 |
| P11 | Answering a schema statement before it is enforced | 1 |
| P12 | Finishing a repair without its chunk | 1 |
| P13 | Leaking 16 copies of large records | 1 |
| P14 | Needing every time server | 1 |

Four milder bugs were not caught, so the audit alone is weak evidence for P11 and P13:

| Bug | Likely reason |
| --- | --- |
| Ignoring the expiry of the peers' lease | The witnesses' lease ends first. Only the simulation still plants it. |
| A revision floor that is one too low | Notifications hide it. `test_schema_propagation.py` catches it. |
| Budgets for 16 times the memory limit; leaking 4 copies | A short trial writes too little. |

## New workloads

| Workload | Result |
| --- | --- |
| `test_backdated_pairs.py`: 256 pairs of statements, the second after a clock step | **A write of the same value with a shorter TTL was acknowledged and had no effect**, if the TTLs differed by its age. Fixed. |
| `test_hot_keys.py`: 12 nodes; overlapping pauses, kills, `tidemark stop`, and partial and one-way partitions in one region | 0 of 577,000 reads were stale. Without leases 50 of 64,000 were, and with a bug in the bypass resolution 5 of 277,000. A run of 30 s missed that bug and an ignored revocation. |
| `test_range_deletes.py`: a model of deleted and refilled ranges, across catch-up, compaction and a rebuild | No difference |
| `test_surviving_copies.py`: a slow and a full disk, a power loss of all nodes, and then the loss or damage of the third disk | Nothing lost |
| Each of 16 small files flipped or emptied on all three nodes at once | 32 of 32 clusters recovered by themselves. |
| Three full `tmpfs` volumes, with a crash and `tidemark stop` | Nothing lost |
| 16 kinds of large or multiplying statements at 120 MiB, and a rebuild | The peak was 111 MiB. |
| The tests of schema events, routing, logins, large datagrams, rotation, host settings and trust anchors | All 14 pass, and fail on release 0.3. |
| The last log segment truncated on all three nodes | **All moved their disks to `lost/`, even if only padding was missing, and `recover` offered only empty shards.** Not fixed. |

In the last case nothing is deleted, and [manual steps](../docs/recovery.md#damaged-files) restored every row in all six runs in
which one log was whole. With all three cut they worked after a crash, but not after a clean stop, where each log is then older than its rows.

Only extending a truncated segment would make a detected loss look like a torn write. `e09290c` therefore first recorded the segment's
capacity as the log's end, which makes the missing part an unindexed gap. It passed its cluster tests and 6,000 seeds, but **was reverted**: a
stream forked in 4 of 68,250 `replication` seeds at `8536d09` (231203353, 231505582, 231600713, 231600790), and in none of as many before. All four
truncate a segment. In the first, a replica with an emptied log returned with generation 0 instead of being rebuilt.

That attempt showed that three replicas that had lost all their records before the first flush founded their shard again and served it as empty:
a gap did not count for an absent replica. That fix stays (`test_zeroed_logs.py`). `recover` reports such a shard as one that may lack
writes, and continues it without `--accept-empty-shards`.

## Caveats that describe a wrong result or a loss

| Caveat | Shown to be impossible? |
| --- | --- |
| A driver that stamps each attempt anew can undo the next write: 49 of a million pairs without faults, all with speculation | Yes, in write-order.md. One timestamp per call avoids it. |
| A lasting delay is taken for a clock error; a step can leave no trace; a request without a timestamp | Yes, except for the burst rule, which is a choice against refusals. |
| A connection's first request is trusted if it is over 6.5 s older than the connection, or is a schema statement | No. Refusing it until the recalibration would be safe, at the cost of errors for wrong clocks. |
| A backward step or a clock that is behind adds to δ until the recalibration | No. Refusing every late write without a timely successor would be safe. |
| Before finalization, δ is 1.5 s for schema statements | No. |
| Damage to the end of every copy's log after a power loss | Yes, in [damage-repair.md](damage-repair.md). |
| Missing segments on several replicas; overlapping damaged ranges on all three | No. The cluster refuses and deletes nothing, but intact records need an operator. |
| Deleted rows may return when `recover` merges copies | Outside the assumptions; the operator confirms it. |
| The Node.js driver never routes to an added node | Yes, in [driver-routing.md](driver-routing.md). |
