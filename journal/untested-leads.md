# Leads without a test

Model testers and the authors of fixes saw or read these. None has been confirmed as a bug or refuted.

| Lead | Basis |
| --- | --- |
| A connection closed during late logged batches and `ALTER TABLE` beside 0.3. The logs were lost, so a crash is not excluded. | 1 of 5 runs on `6318828`, 0 of 12 later |
| An orphaned store in the `damage` simulation, at seed 250 or 297. | An intermediate build |
| An import matches tables by name, so it may miss one that is re-created during the comparison. It stores nothing wrong: a re-creation here fences the copy, and one in the source alone is a change that was not written to both sides. | Code |
| Beside a paused node, conditional writes timed out 17 times, and 6 times on `49b377b`. | Six pauses each |
| Catch-up after lossy, jittery links may be slower since the fix of K300: 7.4 to 13.7 s, against 3.7 to 4.9 s. | Three and two runs |
| The removal of a node whose syncs take 20 s was unfinished after 210 s. | Seen on two builds |
| 76 misordered writes, wrong lists, missing values and torn reads during an upgrade from 0.3. The nine that were traced had coordinators on 0.3 (K124). | One run |
| A drain took 8.3 s, above the 8 s of OPS.10. | The slowest of one series |
| An imported `set<time>` element of 24:00 cannot be removed by value. | Seen once |
| The Java driver caches prepared statements until a garbage collection, so preparing again has no effect until then. | Seen once |
| The Python driver raised `NoHostAvailable` for 2 s after a region's three nodes had restarted within 25 s. | Seen once, beside 0.4 |
| An erased founder got no cluster record for 14 s while only spares held it. | Seen once |
| A recovered image that later receives a replica of a shard that was never recovered may still restart as an old disk, and is then rebuilt (see K400). | Code |
| Two returning copies, one of them the target of a lost move, can vote with each other for the round trip until a recovered replica answers them. Their writes end in frozen copies. | Code |
| A node that is paused across several snapshots of one backup may keep one of them for an hour. | Code |
| Without a fault or a WAN, truncations beside concurrent writes were cancelled. | 2 of 4, on a loaded machine |
| Before finalization, the restore of a 16 MB row of release 0.3 fails with "node is overloaded". | Seen once |
| A replaced node without replicas was still leaving after 100 s, behind another removal's stuck moves. | 2 of 2 runs |
| A backup may loop if every replica has a different bad block in one large partition. | Code |
| With a version lead of 150 ms and one node down, a conditional insert just after its table's re-creation timed out. | Seen three times |
| Eight concurrent `ALTER TYPE` statements in one keyspace take up to 9.8 s, near the Python driver's timeout; 8.2 s before K337. | A few runs |
| `--discard-exported` stopped with "changed meanwhile; run the command again" during rebalancing. | Seen once |
| `test_prepared_write_with_large_constant_spares_other_tenants` gets "The node was stalled" on three busy cores. | 3 of 6 runs, against 0 of 6 on `414bbb8` |

## Tests that failed at load averages of 150 to 260 on 32 cores

| Test | Failure |
| --- | --- |
| `test_all_founders_are_replaced_without_failed_request` | One write was refused as late (K133), once. |
| `test_list_above_the_memory_limit_from_the_previous_release_is_read_in_slices` | Reads of the unsplit row timed out for 60 s, twice. |
| `test_table_is_readable_after_the_delete_of_a_large_row` | The scan in its set-up timed out for 60 s, once. |
| `test_rolling_upgrade_and_rollback_of_nine_nodes_fail_no_request` | Eight list appends got `WriteTimeout`, once. |
