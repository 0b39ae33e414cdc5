# Bugs

Each file has the symptom, the cause, the fix with its failed attempts, and the cost. K1 to K120 were found on release 0.4.
A bug that is not wholly fixed is also among the [known issues](../README.md#known-issues). F1 to F76 were found on release 0.6, and the ids with L were among its limits and [leads](untested-leads.md).
An obsolete bug needs a release or a format with which 0.7 does not run.

| Id | Bug | State | Test |
| --- | --- | --- | --- |
| [K1](bugs/K1-short-delay-undoes-delete.md) | An attempt that is delayed by under 50 ms undoes a later delete | fixed | `tests/regression/write_order/test_write_order.py::test_attempt_that_is_stamped_just_before_a_delete_loses` |
| [K2](bugs/K2-lasting-delay.md) | A lasting or growing delay is taken for a clock error | fixed | `tests/regression/write_order/test_write_order.py::test_constant_delay_of_minutes_undoes_no_delete`, `tests/fault/test_client_clocks.py::test_wrong_clock_is_refused_until_it_is_corrected` |
| [K3](bugs/K3-resend-on-new-connection.md) | An old resend takes effect as a connection's first request | fixed | `tests/regression/write_order/test_write_order.py::test_resend_on_new_connection_has_no_effect` |
| [K4](bugs/K4-client-clock-step.md) | An acknowledged write loses after a backward step of the client's clock | fixed | `tests/regression/write_order/test_write_order.py::test_write_after_backward_step_wins_or_fails` |
| [K5](bugs/K5-waiting-conditional-write.md) | A waiting conditional write undoes a later delete | fixed | `tests/regression/conditional_writes/test_conditional_order.py::test_conditional_write_that_fails_over_undoes_no_later_write` |
| [K6](bugs/K6-stalled-schema-statement.md) | A stalled schema statement undoes a later one | partly fixed | `tests/regression/truncation/test_delayed_statements.py::test_statements_stalled_by_partition_undo_nothing`, `tests/regression/truncation/test_delayed_statements.py::test_briefly_delayed_truncate_keeps_overlapping_write`, `tests/regression/truncation/test_delayed_statements.py::test_briefly_delayed_drop_keeps_overlapping_write` |
| [K7](bugs/K7-truncated-log-segment.md) | A truncated log segment discards the disk | fixed | `tests/regression/damage/test_truncated_logs.py`, `SegmentedLogTest.DetectsEveryMissingOrTruncatedSegment` |
| [K8](bugs/K8-damaged-last-entry.md) | Damage to every copy of the last entry goes unnoticed | fixed | `tests/regression/damage/test_truncated_logs.py::test_damaged_last_entry_is_not_lost_silently` |
| [K9](bugs/K9-blocked-repair.md) | A repair waits forever for a lagging, empty or lost replica | partly fixed | `tests/regression/damage/test_blocked_repairs.py` |
| [K10](bugs/K10-ledger-misses-logged-keys.md) | The last copy of six keys is missing in an accident seed | refuted | `KeyLedgerTest.RecoveryAppliesKeyThatOnlyTheSurvivorsLogHolds` in `tests/simulation/key_ledger_test.cc` |
| [K11](bugs/K11-stale-before-finalization.md) | Schemas and LOCAL_QUORUM reads are stale before finalization | fixed | `tests/regression/upgrade/test_unfinalized_guarantees.py` |
| [K12](bugs/K12-accidents-beside-old-release.md) | Beside 0.3, log damage makes replicas diverge and a foreign directory discards healthy disks | fixed | `tests/fault/test_foreign_directories.py`, `tests/upgrade/test_old_formats.py`, `tests/regression/upgrade/test_accidents_beside_old_release.py` |
| [K13](bugs/K13-cold-start-clocks-ahead.md) | A cold start with wall clocks ahead expires rows | partly fixed | `tests/regression/time_servers/test_clock_faults.py::test_cold_start_with_wall_clocks_ahead_expires_no_row`, `StartTimeTest` |
| [K14](bugs/K14-hardware-clock-stop.md) | After a short stop of a hardware clock, acknowledged deletes lose | fixed | `tests/regression/time_servers/test_clock_faults.py::test_delete_wins_after_a_short_stop_of_the_hardware_clock` |
| [K15](bugs/K15-replaced-replica-floor-lease.md) | A replaced replica might renew a peer's floor lease | refuted | `tests/regression/reads/test_replaced_replica_floor_lease.py` |
| [K16](bugs/K16-forgotten-vote.md) | A forgotten Paxos vote completes a quorum | fixed | `ForgottenVoteTest.OldDiskRegainsVoteWhoseQuorumCompletesAfterItsRestart` in `tests/simulation/disk_evidence_test.cc` |
| [K17](bugs/K17-imported-lists.md) | An import corrupts, repeats or keeps list elements | impossible | `tests/regression/imports/test_imported_lists.py`, `tests/regression/imports/test_import_of_repeated_list_value.py` |
| [K18](bugs/K18-full-disk-expired-row.md) | On an isolated node with a full disk, an expired row returns | fixed | `tests/regression/time_servers/test_clock_faults.py::test_expired_row_does_not_return_after_a_full_disk` |
| [K19](bugs/K19-scrub-skips-busy-range.md) | The scrub never repairs a range that keeps changing | fixed | `tests/regression/damage/test_scrub_of_busy_range.py` |
| [K20](bugs/K20-merge-restores-deleted-rows.md) | A merge restores deleted rows | fixed | `tests/regression/recovery/test_merge_of_rows.py`, `simulate --scenario accident` |
| [K21](bugs/K21-lost-disk-and-power-loss.md) | A lost disk and a peer after a power loss wait for each other | impossible | `tests/upgrade/test_mixed_recovery.py`, `tests/regression/durability/test_lost_disk_after_power_loss.py` |
| [K22](bugs/K22-orphaned-entries.md) | Replicas stay resynchronizing after log damage | fixed | `OrphanedEntryTest.PeersResynchronizeWithoutOrphanedEntries` in `tests/simulation/orphaned_entry_test.cc` |
| [K23](bugs/K23-move-to-recovered-copy.md) | A move to the node of a recovered copy never ends | fixed | `RecoveryTest.MoveCompletesToNodeWhoseCopyWasKeptByRecovery` in `tests/simulation/recovery_test.cc` |
| [K24](bugs/K24-second-origin-crash.md) | After an origin's second crash, strong reads wait for it | fixed | `AbsentReplicaTest.StrongReadSucceedsAfterSecondCrashOfOrigin` in `tests/simulation/absent_replica_test.cc` |
| [K25](bugs/K25-compaction-fills-disk.md) | A compaction that fills the disk keeps its output | fixed | `RowStoreFaultTest.CompactionThatFillsTheDiskRemovesItsOutput` in `tests/unit/storage/row_store_fault_test.cc`, `tests/regression/membership/test_removal_space.py` |
| [K26](bugs/K26-flapping-link-restarts-rebuild.md) | A rebuild over a flapping link starts again forever | fixed | `tests/regression/membership/test_flapping_rebuild.py` |
| [K27](bugs/K27-largest-writes.md) | Writes of the largest size exceed the memory limit | fixed | `tests/regression/memory/test_request_memory.py::test_largest_writes_stay_within_the_memory_limit` |
| [K28](bugs/K28-unread-responses.md) | Connections that do not read, and restore bodies, exceed the memory limit | fixed | `tests/regression/memory/test_unread_responses.py`, `tests/regression/memory/test_maintenance_memory.py::test_concurrent_restore_bodies`, `JournaledStoreTest.RemovesEntryOnceEveryFenceIsPurged`, `RowStoreTest.Forgets*`, the simulation's scenario `catalog` |
| [K29](bugs/K29-damaged-small-files.md) | A damaged manifest stops a node, and a damaged flush mark costs its disk | fixed | `tests/fault/test_small_files.py` |
| [K30](bugs/K30-large-writes-under-packet-loss.md) | Concurrent writes of 1 MB fail under packet loss | open, partly fixed | `LargeWriteBacklogTest.ClosedLoopBeyondTheInputLimitWaitsInItsSocket`, for the refusals only |
| [K31](bugs/K31-login-guesses.md) | The limit on password guesses can be bypassed, reveals roles and locks them out | fixed | `tests/regression/tenant_isolation/test_login_guesses.py` |
| [K32](bugs/K32-cut-off-node-accepts-old-password.md) | A cut-off node accepts a replaced password for up to 60 s | refuted | None |
| [K33](bugs/K33-any-certificate-of-the-ca-is-a-node.md) | Any certificate of the nodes' CA is trusted as a node | refuted | None |
| [K34](bugs/K34-rollback-after-damage.md) | "Rollback: possible" is untrue after damage | fixed | `tests/regression/upgrade/test_reupgrade.py::test_rollback_keeps_disk_with_damaged_journal` |
| [K35](bugs/K35-slow-convergence.md) | Convergence took 76 s on a saturated node | open, not reached | `tests/regression/convergence/test_convergence_on_saturated_node.py` |
| [K36](bugs/K36-time-server-beside-old-release.md) | Failed time servers are not replaced beside a coordinator of release 0.3 | fixed | `tests/regression/time_servers/test_time_server_candidates.py`, and `ClockTest.CandidatesThatFailWithTheirRegionsServersAreFoundTogether` in `tests/unit/clock/clock_test.cc` |
| [K37](bugs/K37-clock-behind-fails-overwrites.md) | A client whose clock is behind cannot overwrite recent values | impossible | `tests/regression/write_order/test_write_order.py::test_write_that_a_newer_one_has_overtaken_is_refused`, `tests/fault/test_client_clocks.py::test_lag_that_could_be_a_delay_is_never_adopted` |
| [K38](bugs/K38-resumed-node-fails-requests.md) | A pause of 1.5 s fails requests with the recommended settings | fixed | `tests/regression/convergence/test_slow_nodes_and_links.py::test_pause_of_one_node_fails_no_request_with_recommended_settings` |
| [K39](bugs/K39-backup-across-rolling-restart.md) | A backup fails, and cannot resume, across a rolling restart | open, not reached | `tests/regression/backup/test_backup_snapshot.py::test_backup_resumes_after_rolling_restart` |
| [K40](bugs/K40-costly-decimals.md) | Statements on decimals block an event loop or their tenant | fixed | `tests/regression/tenant_isolation/test_tenant_blocking.py::test_condition_on_large_decimals_does_not_occupy_an_event_loop`, `tests/regression/tenant_isolation/test_tenant_blocking.py::test_element_selection_encodes_its_key_once`, `tests/regression/tenant_isolation/test_tenant_blocking.py::test_large_decimal_exponent_does_not_block_its_tenant` |
| [K41](bugs/K41-partial-batch.md) | A logged batch stays half visible while one replica is down | fixed | `LateIntentTest` in `tests/simulation/absent_replica_test.cc` |
| [K42](bugs/K42-failed-removal.md) | A timed-out TRUNCATE or DROP erases later writes | fixed | `tests/regression/membership/test_interrupted_removals.py::test_failed_removal_keeps_later_rows` |
| [K43](bugs/K43-delayed-restore.md) | Requests of a killed or suspended restore undo later writes and revocations | fixed | `tests/regression/backup/test_repeated_restore.py::test_requests_of_killed_restore_keep_later_writes`, `tests/regression/backup/test_repeated_restore.py::test_suspended_restore_keeps_later_writes_and_revocations` |
| [K44](bugs/K44-unguarded-batch.md) | A refused logged batch is resent without guards | fixed | `tests/regression/tables/test_stale_schema.py::test_logged_batch_uses_returned_change` |
| [K45](bugs/K45-repeated-keyspace-drop.md) | DROP KEYSPACE IF EXISTS returns during another drop | fixed | `tests/regression/membership/test_interrupted_removals.py::test_repeated_drop_finishes_keyspace_drop` |
| [K46](bugs/K46-describe-without-quorum.md) | A node that is cut off denies an existing table | fixed | `tests/regression/tables/test_stale_schema.py::test_cut_off_node_denies_no_existing_object` |
| [K47](bugs/K47-rollback-truncates-large-row.md) | A rollback of a move's source truncates a large row | fixed | `tests/regression/upgrade/test_large_row_releases.py` |
| [K48](bugs/K48-renewed-disk-id-after-rollback.md) | A renewed disk id does not survive a rollback | fixed | `tests/regression/upgrade/test_rollback_disk_identity.py`, `tests/upgrade/test_old_formats.py` |
| [K49](bugs/K49-boot-record-outlives-rollback.md) | An old copy votes on a boot record from before a rollback | fixed | `tests/regression/upgrade/test_reupgrade.py::test_old_copy_does_not_vote_on_boot_record_from_before_rollback` |
| [K50](bugs/K50-second-founding-id.md) | A disk replaced on 0.3 gives the cluster a second founding id | fixed | `tests/regression/upgrade/test_reupgrade.py::test_reupgrade_and_finalization_succeed_after_disk_was_replaced_on_old_release` |
| [K51](bugs/K51-long-list-after-upgrade.md) | A long list that 0.3 returns cannot be read after the upgrade | fixed | `tests/regression/upgrade/test_long_list_upgrade.py` |
| [K52](bugs/K52-range-deletes-after-repair.md) | Range deletes are undone after the repair of a block | fixed | `tests/regression/damage/test_repair_of_range_tombstones.py`, `tests/unit/storage/fragment_recovery_test.cc`, `tests/unit/cluster/repair_model_test.cc` |
| [K53](bugs/K53-repair-truncates-row.md) | The repair of a block truncates a large row | fixed | `tests/regression/damage/test_repair_of_large_rows.py`, `tests/unit/cluster/repair_model_test.cc` |
| [K54](bugs/K54-deleted-elements-after-repair.md) | Elements of a deleted row return after the repair of a block | fixed | `tests/regression/damage/test_repair_of_purged_rows.py`, `tests/unit/storage/fragment_recovery_test.cc` |
| [K55](bugs/K55-read-error-as-missing-file.md) | A read error on the disk id discards all replicas | fixed | `tests/regression/damage/test_read_errors.py` |
| [K56](bugs/K56-applied-conditional-write-lost.md) | An applied conditional write loses to the plain write that it read | fixed | `tests/regression/conditional_writes/test_conditional_order.py::test_lock_that_a_plain_delete_releases_is_granted_once` |
| [K57](bugs/K57-read-older-than-conditional-result.md) | A read is older than the preceding conditional result | fixed | `tests/regression/conditional_writes/test_conditional_order.py::test_read_is_not_older_than_a_refused_condition` |
| [K58](bugs/K58-serial-read-does-not-settle.md) | A SERIAL read does not settle a write that timed out at the client | partly fixed | `tests/regression/conditional_writes/test_conditional_order.py::test_serial_read_settles_a_write_at_a_paused_coordinator` |
| [K59](bugs/K59-slow-link-versions.md) | Wide clock bounds put a node's versions in the future | fixed | `tests/regression/write_order/test_slow_link_versions.py::test_insert_beside_slow_links_loses_to_later_delete` |
| [K60](bugs/K60-idle-connection.md) | The drift allowance of an idle connection has no bound | fixed | `tests/regression/write_order/test_write_order.py::test_idle_time_hides_no_delay` |
| [K61](bugs/K61-resent-list-write.md) | A second attempt restores or destroys a list element | fixed | `tests/regression/lists/test_list_order.py::test_delayed_attempt_keeps_later_edit` |
| [K62](bugs/K62-pipelined-list-edit.md) | A pipelined list edit misses its predecessor | fixed | `tests/regression/lists/test_list_order.py::test_pipelined_edits_apply_as_sent` |
| [K63](bugs/K63-attempt-without-its-timestamp.md) | An attempt without its original timestamp undoes a later delete | impossible | `tests/regression/write_order/test_write_order.py::test_attempt_without_its_original_timestamp_is_a_new_write`, `OpenOrderBugTest.RetryWithoutItsTimestampDoesNotUndoLaterWrite` |
| [K64](bugs/K64-empty-page.md) | The Java and Node.js drivers silently return part of a result | fixed | `tests/regression/cql/test_empty_pages.py` |
| [K65](bugs/K65-broken-framing.md) | Bytes of a blob can run as a statement | fixed | `tests/regression/cql/test_framing.py::test_blob_is_not_parsed_as_a_frame_after_a_role_change` |
| [K66](bugs/K66-describe-quoting.md) | A replay of DESCRIBE runs a tenant's statements | fixed | `tests/regression/cql/test_describe_quoting.py`, `tests/unit/cql/stored_option_test.cc` |
| [K67](bugs/K67-freed-decimal-scales.md) | A SELECT with a decimal clustering column reads freed memory | fixed | `tests/regression/cql/test_query_results.py::test_row_without_selected_cells_uses_no_scales_of_another` |
| [K68](bugs/K68-oversized-compressed-request.md) | An oversized compressed request closes the connection | fixed | `tests/regression/cql/test_framing.py::test_oversized_compressed_request_keeps_the_connection` |
| [K69](bugs/K69-group-by-decimals.md) | GROUP BY splits equal decimals | fixed | `tests/regression/cql/test_query_results.py::test_equal_decimals_form_one_group` |
| [K70](bugs/K70-scalar-results.md) | Four results differ silently from Cassandra's | fixed | `tests/regression/cql/test_query_results.py` |
| [K71](bugs/K71-later-truncate.md) | A later TRUNCATE or DROP removes rows from a backup | fixed | `tests/regression/backup/test_backup_snapshot.py::test_later_truncate_and_drop_beside_paused_node_keep_rows`, `tests/regression/backup/test_backup_snapshot.py::test_delayed_snapshot_that_misses_truncated_rows_fails` |
| [K72](bugs/K72-torn-partition.md) | A backup holds a logged batch without the earlier writes of its partition | fixed | `tests/regression/backup/test_backup_snapshot.py::test_partition_holds_the_writes_before_its_logged_batches` |
| [K73](bugs/K73-unnormalized-import-keys.md) | Imported rows cannot be read or deleted by key | fixed | `tests/differential/test_migration.py::test_keys_with_unsorted_maps_can_be_read_and_deleted`, `tests/differential/test_migration.py::test_copy_refuses_keys_that_differ_only_in_map_order` |
| [K74](bugs/K74-skipped-keyspace.md) | A repeated restore skips a dropped keyspace | fixed | `tests/regression/backup/test_repeated_restore.py::test_repeated_restore_restores_dropped_keyspace` |
| [K75](bugs/K75-unrelated-role.md) | A restore grants a keyspace to an unrelated role without a password | fixed | `tests/regression/backup/test_restored_roles.py::test_unrelated_role_without_password_gets_no_grant` |
| [K76](bugs/K76-shortened-ttls.md) | A pause of the source shortens imported TTLs | fixed | `tests/regression/imports/test_import_faults.py::test_pause_of_source_keeps_ttls` |
| [K77](bugs/K77-decimal-key-scale.md) | A restore changes the scale of a decimal key | fixed | `tests/regression/backup/test_backup_files.py::test_restore_keeps_scale_of_decimal_key` |
| [K78](bugs/K78-group-readable-files.md) | Files of `backup --on-nodes` are readable by the group | fixed | `tests/regression/backup/test_backup_files.py::test_files_that_nodes_write_are_private` |
| [K79](bugs/K79-merge-after-schema-changes.md) | A merge after schema changes erases rows and undoes role changes | fixed | `tests/regression/recovery/test_forked_catalogs.py`, `simulate --scenario schema_accident` |
| [K80](bugs/K80-cached-lost-descriptor.md) | Running nodes keep a lost descriptor | fixed | `tests/regression/recovery/test_recovery_of_tables.py`, `tests/regression/recovery/test_recovery_of_roles.py` |
| [K81](bugs/K81-floors-outlive-descriptors.md) | Descriptors go back, but floors and fences do not | fixed | `tests/regression/recovery/test_recovery_of_tables.py`, `DefinitionCopiesTest` |
| [K82](bugs/K82-repair-erases-further-writes.md) | A table repair erases the returning copy's further writes | fixed | `tests/regression/recovery/test_recovery_with_damage.py` |
| [K83](bugs/K83-planner-ignores-damage.md) | The recovery planner ignores damaged table files | fixed | `tests/regression/recovery/test_recovery_with_damage.py` |
| [K84](bugs/K84-interrupted-merge.md) | Repeating an interrupted merge leaves two voters different | fixed | `tests/regression/recovery/test_merge_of_rows.py` |
| [K85](bugs/K85-absent-copy-given-up.md) | An absent copy is given up without confirmation | fixed | `tests/regression/recovery/test_returning_copy.py` |
| [K86](bugs/K86-false-completeness-time.md) | `recover` prints a false time of completeness | fixed | `tests/regression/recovery/test_returning_copy.py` |
| [K87](bugs/K87-alter-type-memory.md) | ALTER TYPE loads every table of its keyspace | fixed | `tests/regression/memory/test_schema_memory.py::test_type_statements_do_not_load_all_tables` |
| [K88](bugs/K88-oversized-element-deletion.md) | Element deletions skip the size limit | fixed | `tests/regression/memory/test_request_memory.py::test_deletion_of_oversized_element_is_refused` |
| [K89](bugs/K89-user-type-copies.md) | Each mention of a user type copies it | fixed | `tests/regression/memory/test_schema_memory.py::test_mentions_of_user_type_share_memory`, `tests/regression/memory/test_schema_memory.py::test_non_frozen_columns_share_their_user_type`, `tests/regression/memory/test_schema_memory.py::test_catalog_cache_counts_user_types_of_tables` |
| [K90](bugs/K90-plan-memory.md) | Plans, and the schemas that they retain, are not counted | fixed | `tests/regression/memory/test_plan_memory.py::test_insert_json_plans_do_not_grow_with_the_table`, `tests/regression/memory/test_plan_memory.py::test_prepared_statements_release_old_table_definitions` |
| [K91](bugs/K91-uncounted-requests.md) | Keys that IN expands to, and requests that wait for their role, are not counted | fixed | `tests/regression/memory/test_request_memory.py::test_mutations_that_in_multiplies_are_counted`, `tests/regression/memory/test_request_memory.py::test_partition_keys_that_in_combines_are_counted`, `tests/regression/memory/test_request_memory.py::test_requests_that_wait_for_their_role_are_counted` |
| [K92](bugs/K92-backup-and-repair-memory.md) | A backup, and the repair of a large row, exceed the memory limit | fixed | `tests/regression/memory/test_maintenance_memory.py::test_backup_of_large_partitions`, `tests/regression/memory/test_maintenance_memory.py::test_block_repair_of_large_row` |
| [K93](bugs/K93-blocked-tenants.md) | One request, or two silent connections, make other tenants' writes fail | fixed | `tests/regression/tenant_isolation/test_tenant_blocking.py::test_request_with_many_commas_admits_other_tenants`, `tests/regression/tenant_isolation/test_tenant_blocking.py::test_incomplete_frames_leave_memory_for_other_tenants` |
| [K94](bugs/K94-batch-recovery-overload.md) | The recovery of logged batches stops all writes, or never ends | fixed | `tests/regression/batches/test_batch_recovery.py::test_recovery_on_narrow_links_lets_other_writes_succeed` |
| [K95](bugs/K95-roll-restarts-majority.md) | `upgrade roll` believes one cut-off node and restarts both serving regions | fixed | `tests/regression/upgrade/test_roll_safety.py::test_roll_does_not_restart_the_majority_that_its_reporter_cannot_reach` |
| [K96](bugs/K96-replacement-from-one-view.md) | The automatic replacement believes one cut-off node, and removes healthy ones | fixed | `tests/regression/membership/test_automatic_replacement.py` |
| [K97](bugs/K97-status-misses-slow-time-server.md) | With one slow disk, the status is healthy and permits a stop that fails all writes | fixed | `tests/regression/time_servers/test_slow_time_server_status.py` |
| [K98](bugs/K98-relay-outlives-neighbor.md) | Event loops without a replica relay through a dead neighbor forever | fixed | `tests/regression/time_servers/test_relay_expiry.py` |
| [K99](bugs/K99-local-reads-in-cut-off-region.md) | LOCAL_ONE reads fail in a region that is cut off | fixed | `tests/regression/reads/test_cut_off_region_reads.py` |
| [K100](bugs/K100-restart-in-new-mount-namespace.md) | A process restart in a new mount namespace counts as a power loss | partly fixed | `tests/regression/durability/test_mount_namespace_restart.py` |
| [K101](bugs/K101-redirected-move-drops-quorum.md) | Removing a move's dead target takes the vote from its source | fixed | `tests/regression/membership/test_move_faults.py` |
| [K102](bugs/K102-replace-of-full-disk.md) | Replacing a node with a full disk never ends | fixed | `tests/regression/membership/test_move_faults.py::test_node_with_full_disk_is_replaced` |
| [K103](bugs/K103-removed-node-stops-rolled-back-cluster.md) | A removed node that began a finalization stops every rolled-back node | fixed | `tests/regression/upgrade/test_roll_safety.py::test_removed_node_that_began_finalization_does_not_stop_rolled_back_nodes` |
| [K104](bugs/K104-recover-completion.md) | `recover` waits for a day, or reports success too early | fixed | `tests/regression/recovery/test_recover_completion.py`, `tests/regression/recovery/test_recovery_without_clock.py` |
| [K105](bugs/K105-pending-entry-pins-log.md) | One pending entry keeps the whole log, past its cap | fixed | `tests/regression/durability/test_log_cap_with_pending_entry.py`, `PinnedLogTest.EntriesBeyondGapKeepNoOldLogAndSurviveRestart` |
| [K106](bugs/K106-unrestorable-backup.md) | A backup with many narrow rows, or a role with many grants, cannot be restored | fixed | `tests/regression/backup/test_restore_of_narrow_rows.py::test_shard_with_many_narrow_rows_is_restored`, `tests/regression/backup/test_restored_roles.py::test_role_with_many_grants_is_restored` |
| [K107](bugs/K107-old-backup-command-loops.md) | The backup command of release 0.3 loops on a newer node | fixed | `tests/upgrade/test_backup_releases.py` |
| [K108](bugs/K108-truncated-table-file.md) | Compacting a truncated table file aborts the node | fixed | `tests/regression/damage/test_truncated_table_file.py` |
| [K109](bugs/K109-deleted-large-row.md) | After a very large row is deleted, scans of its table time out | partly fixed | `tests/regression/memory/test_deleted_large_row.py`, `CoveredFragmentTest.ScanSkipsDeletedElementsBesideNewerOnes` |
| [K110](bugs/K110-stalled-log-reader.md) | A stalled reader of the log output hangs the node | fixed | `tests/regression/durability/test_node_process_faults.py::test_node_serves_and_stops_while_nobody_reads_its_log` |
| [K111](bugs/K111-sigterm-on-full-disk.md) | A node that starts on a full disk ignores SIGTERM | fixed | `tests/regression/durability/test_node_process_faults.py::test_node_that_starts_on_a_full_disk_obeys_sigterm` |
| [K112](bugs/K112-self-restart-leaks-connection.md) | A node that restarts itself leaks an admin connection | fixed | `tests/regression/durability/test_node_process_faults.py::test_self_restart_closes_every_admin_connection` |
| [K113](bugs/K113-writes-during-column-addition.md) | ALTER TABLE ADD fails concurrent prepared writes that call now() | fixed | `tests/regression/tables/test_writes_during_column_addition.py::test_write_is_repeated_with_the_same_values` |
| [K114](bugs/K114-contended-conditional-writes.md) | Contended conditional writes fail beside one failed node | impossible | `tests/regression/conditional_writes/test_conditional_availability.py`; `SerialStallTest` and `SerialFailoverTest.WriteAtSilentProposerTimesOutOnceOvertaken` in `tests/simulation/serial_failover_test.cc` |
| [K115](bugs/K115-keyspace-creator.md) | An interrupted CREATE KEYSPACE locks out its creator | fixed | `tests/regression/tenant_isolation/test_keyspace_creator.py::test_interrupted_creation_grants_to_creator` |
| [K116](bugs/K116-import-failures.md) | An import fails on a large row, and cannot be repeated after a kill in its last step | fixed | `tests/regression/imports/test_import_faults.py::test_row_above_the_read_limit_is_compared`, `tests/regression/imports/test_import_faults.py::test_copy_that_was_killed_in_its_last_step_can_be_repeated`, `tests/differential/test_migration.py::test_row_above_the_read_limit_is_imported` |
| [K117](bugs/K117-small-results-refused.md) | Small results are refused as too large | partly fixed | `tests/regression/cql/test_small_results.py::test_key_of_large_row_is_selected`, `tests/regression/cql/test_small_results.py::test_order_by_with_in_keeps_only_the_limit`, `tests/regression/cql/test_small_results.py::test_decimal_key_of_row_with_many_cells_is_selected` |
| [K118](bugs/K118-reloaded-token.md) | SIGHUP does not reload the token of outgoing calls | fixed | `tests/regression/durability/test_node_process_faults.py::test_empty_node_joins_with_its_reloaded_token` |
| [K119](bugs/K119-access-checks.md) | Four gaps in access checks | fixed | `tests/regression/tenant_isolation/test_access_checks.py` |
| [K120](bugs/K120-inspect-passes-lost-directory.md) | `inspect` passes a directory that start-up discards | fixed | `tests/regression/damage/test_inspect_of_damaged_manifest.py` |
| [K121](bugs/K121-spilling-without-userfaultfd.md) | Without userfaultfd, resident memory can briefly pass the limit | open, not reached | `SpillRegionTest.AccessMapsOnePageWithoutUserfaultfd`, `tests/regression/memory/test_spilling_in_sandbox.py` |
| [K122](bugs/K122-write-from-before-restart.md) | A write from before a restart gets a wrong error | fixed | `tests/regression/write_order/test_write_order.py::test_write_from_before_a_restart_gets_a_true_error` |
| [K123](bugs/K123-overload-sustains-itself.md) | Overload from speculation and hedges sustains itself | fixed | `tests/simulation/repeated_attempt_test.cc`, `tests/simulation/retry_budget_test.cc` |
| [K124](bugs/K124-delay-at-old-coordinator.md) | A write that is delayed at a coordinator of release 0.3 undoes later writes | fixed | `tests/upgrade/test_old_formats.py` |
| [K125](bugs/K125-incomplete-merge-after-new-disk.md) | An incomplete merge goes unnoticed once a new disk has claimed the lost replica | fixed | `tests/simulation/interrupted_merge_test.cc` |
| [K126](bugs/K126-merge-outside-placement.md) | A kept copy outside the placement is not merged | fixed | `tests/simulation/interrupted_merge_test.cc` |
| [K127](bugs/K127-overlapping-damage.md) | Intact records need an operator where all replicas are damaged | open, not reached | `tests/regression/damage/test_blocked_repairs.py::test_intact_record_is_readable_where_all_replicas_are_damaged` |
| [K128](bugs/K128-late-write-logged-before-check.md) | A late write was logged before its conflict check | fixed | `tests/fault/test_client_clocks.py::test_refused_write_of_stepped_clock_has_no_effect` |
| [K129](bugs/K129-second-recover-deletes-last-copy.md) | A second recover deletes the last copy of acknowledged writes | fixed | `tests/simulation/interrupted_merge_test.cc` |
| [K130](bugs/K130-handshake-livelock.md) | TLS handshakes between peers livelock under overload | fixed | `tests/unit/net/peer_acceptor_test.cc` |
| [K131](bugs/K131-late-write-with-shorter-ttl.md) | A late write of the same value with a shorter TTL had no effect | fixed | `tests/audit/test_backdated_pairs.py::test_acknowledged_write_of_stepped_clock_has_its_usual_effect` |
| [K132](bugs/K132-zeroed-logs-found-shard-again.md) | Three replicas with zeroed logs serve their shard as empty | fixed | `tests/fault/test_zeroed_logs.py` |
| [K133](bugs/K133-stalled-write-refused.md) | A stalled write to a contended cell is refused without a fault | impossible | `tests/regression/write_order/test_write_order.py::test_write_that_a_newer_one_has_overtaken_is_refused`, `tests/fault/test_client_clocks.py::test_burst_on_one_row_ends_with_its_last_acknowledged_write` |
| [K134](bugs/K134-paused-move-target.md) | A pause of a move's target takes the vote from its source | fixed | `tests/regression/membership/test_paused_move_target.py::test_source_keeps_vote_after_pause_of_target` |
| [K135](bugs/K135-full-table-descriptor.md) | TRUNCATE never finishes on a table with a full descriptor | fixed | `tests/regression/tables/test_full_table_descriptor.py::test_table_with_full_descriptor_is_readable_after_truncate` |
| [K136](bugs/K136-restore-undoes-concurrent-writes.md) | A running restore undoes acknowledged writes of a role with a grant on all keyspaces | fixed | `tests/regression/backup/test_writes_during_restore.py::test_restore_keeps_acknowledged_writes_of_all_keyspaces_role` |
| [K137](bugs/K137-cancelled-removal-reports-success.md) | `node remove` exits with 0 after `node add` has cancelled the removal | fixed | `tests/regression/membership/test_node_remove_command.py::test_remove_fails_after_its_removal_is_cancelled` |
| [K138](bugs/K138-roll-ignores-begun-finalization.md) | After an interrupted finalization of format 3, release 0.5 permits a roll to 0.3 that leaves a node down | fixed | `tests/regression/upgrade/test_rollback_target_check.py::test_roll_refuses_previous_release_after_interrupted_finalization` |
| [K139](bugs/K139-removed-node-changes-directory.md) | A node that was removed while it was down rewrites its data directory when it is started | fixed | `tests/regression/membership/test_node_remove_command.py::test_node_that_was_removed_while_down_changes_no_file` |
| [K140](bugs/K140-plain-write-in-flight.md) | A conditional write overwrites a plain write that it did not see | fixed | `tests/regression/conditional_writes/test_conditional_order.py::test_condition_sees_a_plain_write_that_a_partition_delays` |
| [K141](bugs/K141-expiry-across-nodes.md) | A QUORUM read returns a row that another node reported as expired | fixed | `tests/regression/reads/test_expiry_across_nodes.py::test_quorum_read_does_not_return_expired_row` |
| [K142](bugs/K142-list-edit-before-later-write.md) | A list update by index is lost to a slightly later prepend | fixed | `tests/regression/lists/test_list_edit_before_later_write.py::test_acknowledged_list_update_survives_later_prepend` |
| [K143](bugs/K143-second-bad-block.md) | A second bad block of one table file is dropped without a repair | fixed | `tests/unit/storage/table_salvager_test.cc` |
| [K144](bugs/K144-outage-during-survey.md) | A disk outage that ends during a survey condemns a whole file | fixed | `tests/unit/storage/table_salvager_test.cc` |
| [K145](bugs/K145-range-tombstone-behind-cursor.md) | A snapshot misses a part of a range tombstone | fixed | `tests/unit/storage/fragment_recovery_test.cc` |
| [K146](bugs/K146-query-holds-read-memory.md) | One tenant's slow query makes other tenants' reads above 64 KiB fail | fixed | `tests/regression/memory/test_tenant_read_memory.py::test_slow_query_leaves_memory_for_other_tenants` |
| [K147](bugs/K147-unpaged-describe-is-partial.md) | DESCRIBE SCHEMA without paging returns part of the schema | fixed | `tests/regression/cql/test_schema_listings.py::test_describe_schema_lists_all_tables` |
| [K148](bugs/K148-granted-keyspace-has-no-event.md) | A connected driver does not learn of a keyspace that its role is granted | fixed | `tests/regression/cql/test_schema_listings.py::test_driver_learns_of_granted_keyspace` |
| [K149](bugs/K149-grouped-page-never-ends-early.md) | A page of GROUP BY does not end after 0.7 s | fixed | `tests/regression/cql/test_grouped_paging.py::test_slow_page_ends_early` |
| [K150](bugs/K150-bind-marker-names.md) | Some bind markers have other names than in Cassandra | fixed | `tests/regression/cql/test_cassandra_compatibility.py::test_bind_markers_have_cassandra_names` |
| [K151](bugs/K151-cassandra-statements-refused.md) | Some literals and selectors that Cassandra accepts are refused | fixed | `tests/regression/cql/test_cassandra_compatibility.py::test_cassandra_statement_is_accepted` |
| [K152](bugs/K152-prepared-error-reveals-tables.md) | A prepared statement reveals which tables a re-created keyspace has | fixed | `tests/regression/tenant_isolation/test_recreated_keyspace_privacy.py::test_former_tenant_cannot_detect_tables` |
| [K153](bugs/K153-conditional-write-on-large-row.md) | Conditional writes to a large row time out | partly fixed | `tests/regression/conditional_writes/test_conditional_write_on_large_row.py` |
| [K154](bugs/K154-response-estimate-blocks-tenants.md) | After one large result, a tenant's next slow query makes other tenants' single-row writes fail | fixed | `tests/regression/memory/test_response_estimate.py::test_query_after_large_result_admits_other_tenants` |
| [K155](bugs/K155-old-decision-blocks-partition.md) | An old decision blocks the conditional writes of its partition | fixed | `tests/simulation/serial_failover_test.cc` |
| [K156](bugs/K156-full-keyspace-prevents-restore.md) | One keyspace at the size limit of a definition makes the restore of the whole cluster fail | fixed | `tests/regression/backup/test_restore_of_full_keyspace.py::test_keyspace_at_definition_size_limit_does_not_prevent_restore` |
| [K157](bugs/K157-status-misses-time-server-link.md) | The status is healthy while a link between time servers is down | fixed | `tests/regression/membership/test_healthy_status_conditions.py::test_healthy_cluster_with_link_down_between_time_servers_survives_region_loss` |
| [K158](bugs/K158-status-misses-stalled-row-store.md) | The status is healthy while the row stores refuse all writes | fixed | `tests/regression/membership/test_healthy_status_conditions.py::test_cluster_whose_row_stores_refuse_writes_is_not_healthy` |
| [K159](bugs/K159-summaries-of-release-0.4.md) | Damage to every copy of a log of 0.4 loses a write silently | fixed | `GapReplayTest` in `tests/simulation/gap_survey_test.cc`, and `GapSurveyTest.SummaryOfRelease04IsNotPeriodic` |
| [K160](bugs/K160-lookup-in-replaced-block.md) | A lookup in a replaced block crashes the node | fixed | `tests/unit/storage/table_salvager_test.cc` |
| [K161](bugs/K161-slow-truncate-is-cancelled.md) | A slow TRUNCATE of an idle table is cancelled | fixed | `tests/regression/membership/test_slow_removals.py::test_idle_table_can_be_truncated_through_slow_node` |
| [K162](bugs/K162-stalled-keyspace-drop.md) | A stalled DROP KEYSPACE drops a later table | fixed | `tests/regression/membership/test_slow_removals.py::test_stalled_keyspace_drop_keeps_later_table` |
| [K163](bugs/K163-reads-beside-release-0.4.md) | Unreleased changes of 0.5 did not work beside 0.4 | fixed | `tests/regression/upgrade/test_mixed_release_reads.py` |
| [K164](bugs/K164-hidden-intents.md) | Undecidable intents hide later committed batches | fixed | `IntentResolverTest.ReachesBatchesBehindUndecidableOnes` in `tests/unit/batch/batch_writer_test.cc` |
| [K165](bugs/K165-batch-beside-stalled-truncate.md) | A stalled TRUNCATE erases part of a later logged batch | fixed | `tests/regression/truncation/test_batch_beside_stalled_truncate.py::test_stalled_truncate_keeps_later_logged_batch` |
| [K166](bugs/K166-unrelated-type-statements.md) | Statements on different types refuse each other | fixed | `tests/regression/tables/test_unrelated_type_statements.py::test_statements_on_different_types_do_not_conflict` |
| [K167](bugs/K167-superseded-log-repair.md) | A move's source with a damaged log becomes conflicting | fixed | `DamagedMoveSourceTest.DoesNotCommitEntryThatItsSuccessorSkipped` in `tests/simulation/orphaned_entry_test.cc` |
| [K168](bugs/K168-delayed-import-end.md) | Requests of a killed `import end` end a later import | fixed | `tests/regression/imports/test_delayed_import_requests.py::test_requests_of_killed_end_keep_later_import_open` |
| [K169](bugs/K169-alter-keyspace-during-restore.md) | A restore ignores an `ALTER KEYSPACE` that runs meanwhile | fixed | `tests/regression/backup/test_repeated_restore.py::test_restore_keeps_table_quota_that_was_set_meanwhile`, `tests/regression/backup/test_repeated_restore.py::test_restore_fails_once_alter_keyspace_has_opened_its_keyspace` |
| [K170](bugs/K170-alter-type-during-import.md) | An import succeeds without the values of a field that the source has gained | fixed | `tests/regression/imports/test_import_faults.py::test_copy_fails_if_type_of_source_gains_field` |
| [K171](bugs/K171-move-discards-vote.md) | A move discards the other copy of a vote that log damage has taken | fixed | `DamagedVoteTest.MoveDoesNotDiscardTheOnlyOtherCopyOfTheVote` in `tests/simulation/orphaned_entry_test.cc` |
| [K172](bugs/K172-format-2-restart-needs-both-peers.md) | In formats 1 and 2, a process restart beside a failed node stops writes | fixed | `tests/regression/upgrade/test_unfinalized_availability.py::test_process_restart_needs_one_peer` |
| [K173](bugs/K173-format-2-local-quorum-leaves-region.md) | In formats 1 and 2, every LOCAL_QUORUM read leaves its region | fixed | `tests/regression/upgrade/test_unfinalized_availability.py::test_local_quorum_stays_in_its_region` |
| [K174](bugs/K174-old-keyspace-definitions.md) | Cached tables retain old definitions of their keyspace | fixed | `tests/regression/memory/test_schema_memory.py::test_cached_tables_release_old_keyspace_definitions` |
| [K175](bugs/K175-manifest-repair-drops-renewal-feature.md) | After the repair of its manifest, an old copy votes on release 0.3 | fixed | `tests/upgrade/test_old_formats.py` |
| [K176](bugs/K176-version-lead-beside-old-release.md) | Beside release 0.4, an insert undoes a delete that started 120 ms later | fixed | `tests/regression/upgrade/test_mixed_release_order.py::test_insert_does_not_undo_later_delete` |
| [K177](bugs/K177-removal-misses-prepended-element.md) | An acknowledged list removal misses an acknowledged prepend | fixed | `tests/regression/pipelining/test_list_edits.py::test_acknowledged_removal_removes_prepended_element` |
| [K178](bugs/K178-list-edits-time-out.md) | Concurrent list edits run one at a time and fail, even on different partitions | partly fixed | `tests/regression/pipelining/test_list_edits.py` |
| [K179](bugs/K179-batch-edit-hits-assigned-list.md) | A list edit changes the elements that the same batch assigns | fixed | `tests/regression/pipelining/test_list_edits.py::test_removal_in_batch_spares_assigned_elements` |
| [K180](bugs/K180-delete-after-read-on-old-release.md) | Beside release 0.5, a delete through 0.3 does not remove the row that it has just read | fixed | `tests/regression/upgrade/test_mixed_release_order.py::test_delete_through_other_release_removes_the_row_that_it_read` |
| [K181](bugs/K181-queued-conditional-write-undoes-delete.md) | A queued conditional write undoes a delete that started 290 ms later | fixed | `tests/regression/conditional_writes/test_queued_conditional_write.py::test_queued_conditional_write_keeps_later_delete` |
| [K182](bugs/K182-committed-batch-reported-as-not-executed.md) | A committed logged batch is reported as not executed | fixed | `tests/regression/batches/test_late_batch_answer.py::test_batch_that_is_reported_as_not_executed_has_no_effect` |
| [K183](bugs/K183-connection-keeps-wrong-offset.md) | After a step of the servers' wall clocks, a connection with a nearly correct clock refuses all writes | fixed | `tests/regression/write_order/test_clock_offsets.py::test_client_near_the_wall_clocks_of_the_servers_can_write` |
| [K184](bugs/K184-lagging-client-is-refused.md) | A client whose clock is 2 s behind cannot create a table, and one 10 s behind cannot write | impossible | `tests/fault/test_client_clocks.py::test_schema_statement_of_client_that_is_seconds_behind_is_refused`, `tests/fault/test_client_clocks.py::test_wrong_clock_is_refused_until_it_is_corrected` |
| [K185](bugs/K185-upgraded-node-uses-stale-schema.md) | Beside release 0.3, an upgraded node still uses an outdated schema | fixed | `tests/regression/upgrade/test_stale_schema_beside_old_release.py` |
| [K186](bugs/K186-pipelined-conditional-writes-reordered.md) | A conditional write overtakes an earlier one of its connection | fixed | `tests/regression/pipelining/test_pipelined_statements.py` |
| [K187](bugs/K187-pipelined-role-statements-reordered.md) | A role statement with a password undoes the next statement of its connection | fixed | `tests/regression/pipelining/test_pipelined_statements.py` |
| [K188](bugs/K188-replayed-values-shift.md) | Beside a TRUNCATE, a batch stores the result of uuid() for now() | fixed | `tests/regression/cql/test_generated_values.py::test_now_returns_a_timeuuid_while_another_table_of_the_batch_is_truncated` |
| [K189](bugs/K189-suspended-client-blocks-tenant.md) | One suspended client makes its tenant's other reads and driver connections fail indefinitely | fixed | `tests/regression/tenant_isolation/test_shared_budgets.py::test_suspended_client_leaves_its_tenant_able_to_read` |
| [K190](bugs/K190-incomplete-frames-fill-queues.md) | Two incomplete frames still make other tenants' pipelined writes fail | fixed | `tests/regression/tenant_isolation/test_shared_budgets.py::test_incomplete_frames_leave_queue_memory_for_other_tenants` |
| [K191](bugs/K191-slow-query-refuses-batches.md) | One slow query makes its tenant's batches above 128 KiB fail | fixed | `tests/regression/tenant_isolation/test_shared_budgets.py::test_slow_query_admits_batches_of_its_tenant` |
| [K192](bugs/K192-slow-write-holds-write-window.md) | One tenant's slow write makes other tenants' writes above 64 KiB fail | fixed | `tests/regression/tenant_isolation/test_shared_budgets.py::test_slow_write_leaves_the_write_window_to_other_tenants` |
| [K193](bugs/K193-truncation-inside-snapshot.md) | A TRUNCATE after a backup has pinned its rows still empties the table in the backup | fixed | `tests/regression/convergence/test_snapshot_beside_paused_node.py::test_truncation_after_pinning_keeps_archived_row` |
| [K194](bugs/K194-late-write-tears-backup.md) | A backup holds a late write without the partition's earlier write | fixed | `tests/regression/convergence/test_snapshot_beside_paused_node.py::test_partition_holds_the_writes_before_a_late_write` |
| [K195](bugs/K195-restore-killed-in-last-step.md) | A restore that is killed in its last step cannot be repeated | fixed | `tests/regression/backup/test_restore_killed_in_last_step.py::test_restore_that_was_killed_in_its_last_step_can_be_repeated` |
| [K196](bugs/K196-mapped-address-after-upgrade.md) | Rows keyed by an IPv4-mapped literal cannot be read or deleted after an upgrade or a rollback | fixed | `tests/regression/upgrade/test_mapped_address_upgrade.py::test_mapped_address_keys_survive_upgrade_and_rollback` |
| [K197](bugs/K197-uncounted-prepared-constants.md) | A prepared write with a large constant bypasses admission, and other tenants' small writes fail | fixed | `tests/regression/prepared_statements/test_prepared_literals.py::test_prepared_write_with_large_constant_spares_other_tenants` |
| [K198](bugs/K198-large-login-skips-guess-limit.md) | A login request above 2,048 bytes tests a superuser password without the guess limit | fixed | `tests/regression/tenant_isolation/test_large_login_request.py::test_large_request_cannot_test_superuser_passwords_without_hashes` |
| [K199](bugs/K199-self-restart-aborts.md) | A node that restarts itself can abort instead | fixed | `tests/unit/server/process_control_test.cc` |
| [K200](bugs/K200-backup-buffer-beside-slow-node.md) | Beside one slow node, a backup under heavy writes with logged batches never succeeds | fixed | `tests/regression/backup/test_backup_under_write_load.py::test_backup_succeeds_beside_slow_node_and_large_writes` |
| [K201](bugs/K201-import-repeated-list-value.md) | An import keeps a doubled list element if an append of the same value is in flight | fixed | `tests/regression/imports/test_import_of_repeated_list_value.py::test_append_in_flight_does_not_hide_doubled_element` |
| [K202](bugs/K202-stalled-type-drop.md) | A stalled DROP TYPE undoes a later CREATE TYPE IF NOT EXISTS | fixed | `tests/regression/tables/test_stalled_type_drop.py::test_stalled_drop_keeps_type_that_is_created_after_another` |
| [K203](bugs/K203-list-update-lost-to-append.md) | A list update by index is lost to a slightly later append | fixed | `tests/regression/lists/test_list_edit_before_append.py::test_acknowledged_list_update_survives_later_append` |
| [K204](bugs/K204-late-writes-fail-beside-old-release.md) | Beside release 0.3, a busy client's inserts of new keys fail | fixed | `tests/regression/upgrade/test_late_writes_beside_old_release.py::test_late_inserts_succeed_beside_old_replicas` |
| [K205](bugs/K205-uncounted-query-state.md) | Concurrent prepared reads take a node past its memory limit | fixed | `tests/regression/memory/test_query_state_memory.py::test_constants_of_prepared_filter_are_counted`, `tests/regression/memory/test_query_state_memory.py::test_reads_of_wide_table_are_counted` |
| [K206](bugs/K206-late-batch-is-partial.md) | A logged batch of a lagging client is applied in part after a TRUNCATE | fixed | `tests/regression/truncation/test_late_batch_after_truncate.py::test_batch_of_lagging_client_is_atomic_after_truncate` |
| [K207](bugs/K207-drop-returns-after-block.md) | `DROP TABLE` returns when only its write block was decided | fixed | `simulate --scenario catalog` |
| [K208](bugs/K208-removal-hits-reassigned-list.md) | A removal by value removes another value of a concurrently assigned list | fixed | `tests/regression/lists/test_list_edit_beside_assignment.py` |
| [K209](bugs/K209-abandoned-restore-lifts-table-quota.md) | The keyspace of an abandoned restore has no table quota | fixed | `tests/regression/backup/test_abandoned_restore.py::test_opened_keyspace_keeps_its_table_quota` |
| [K210](bugs/K210-running-plans-retain-tables.md) | One small batch over tables with a large user type exceeds the memory limit | fixed | `tests/regression/memory/test_running_plan_memory.py::test_batch_over_tables_with_one_large_user_type` |
| [K211](bugs/K211-merge-after-long-history.md) | After 64 updates of one descriptor, a merge erases a keyspace or restores an old password | fixed | `tests/regression/recovery/test_forked_catalogs.py::test_copy_with_lost_schema_change_is_frozen_and_exported` |
| [K212](bugs/K212-merge-joins-tenants.md) | A merge gives one tenant's tables to another tenant whose keyspace has the same name | fixed | `tests/regression/recovery/test_forked_catalogs.py::test_frozen_copy_changes_no_role` |
| [K213](bugs/K213-merge-drops-table-options.md) | A merge drops the returning copy's table options if the other side changed the table in any way | fixed | `tests/regression/recovery/test_forked_catalogs.py::test_copy_with_lost_schema_change_is_frozen_and_exported` |
| [K214](bugs/K214-merge-undoes-later-truncate.md) | Before format 4, a merge undoes a TRUNCATE if the returning copy has truncated the table too | fixed | `tests/regression/recovery/test_forked_catalogs.py::test_copy_with_lost_schema_change_is_frozen_and_exported` |
| [K215](bugs/K215-second-returning-copy.md) | The merge of a second returning copy loses its rows of a table that both sides created | fixed | `tests/regression/recovery/test_export.py::test_two_returning_copies_are_both_exported` |
| [K216](bugs/K216-verify-fails-after-recovery.md) | After a recovery that involves a TRUNCATE, verify keeps failing | fixed | `tests/regression/recovery/test_forked_catalogs.py::test_copy_with_lost_schema_change_is_frozen_and_exported`, `tests/regression/recovery/test_recovery_of_tables.py::test_verify_passes_after_recovery_loses_fences` |
| [K217](bugs/K217-slow-disk-stops-local-reads.md) | A cut-off node with slow syncs refuses all local reads | fixed | `tests/regression/time_servers/test_slow_disk_without_clock.py::test_cut_off_node_with_slow_syncs_answers_local_reads` |
| [K218](bugs/K218-concurrent-type-changes.md) | Concurrent changes of a large user type exceed the memory limit and fail other tenants | fixed | `tests/regression/tables/test_concurrent_type_changes.py::test_concurrent_field_additions_spare_other_tenants` |
| [K219](bugs/K219-slower-links-time-out-writes.md) | When a node's links become slower, a second of its committed writes times out | partly fixed | `tests/regression/convergence/test_link_delay_increase.py::test_writes_succeed_when_link_delay_rises`; for the open part, `NodeDatabaseTest.SearchesWriteWhoseBoundOnlyASlowPollConfirms` in `tests/unit/server/request_path_test.cc` |
| [K220](bugs/K220-returning-cluster-record.md) | A returning node's cluster record undoes a finalization or a node addition | fixed | `tests/regression/recovery/test_return_after_image_recovery.py` |
| [K221](bugs/K221-returning-mark-stops-cluster.md) | After a recovery from an old image, the absent node's return stops all recovered shards | fixed | `tests/regression/recovery/test_return_after_image_recovery.py::test_returning_node_does_not_end_recovered_quorums` |
| [K222](bugs/K222-idle-shard-keeps-tombstones.md) | An idle shard may never purge its last tombstones | fixed | `tests/fault/test_tombstone_purge.py::test_deleted_rows_stay_deleted_after_the_purge` |
| [K223](bugs/K223-drop-with-stale-keyspace.md) | `DROP TABLE IF EXISTS` succeeds without dropping a table of a re-created keyspace | fixed | `tests/regression/truncation/test_drop_with_stale_keyspace.py::test_acknowledged_drop_removes_table_of_recreated_keyspace` |
| [K224](bugs/K224-long-constant-changes-result-type.md) | A product with a long constant has another type than on 0.4 | fixed | `tests/regression/cql/test_statement_anomalies.py::test_product_with_a_long_constant_has_the_type_of_release_0_4` |
| [K225](bugs/K225-writes-during-field-addition.md) | `ALTER TYPE ... ADD` fails concurrent writes with a literal of that type | fixed | `tests/regression/cql/test_statement_anomalies.py::test_write_in_flight_survives_the_addition_of_a_field` |
| [K226](bugs/K226-index-update-lost-to-assignment.md) | A list update by index is lost to a slightly later assignment | fixed | `tests/regression/cql/test_statement_anomalies.py::test_update_by_index_is_not_lost_to_the_assignment_that_it_read` |
| [K227](bugs/K227-recover-confirms-only-summary.md) | `recover` confirms only its summary, not which copies it deletes | fixed | `tests/unit/cli/shard_report_test.cc` |
| [K228](bugs/K228-roll-mixes-three-releases.md) | `upgrade roll` combines releases that cannot run together | fixed | `tests/regression/upgrade/test_rollback_target_check.py::test_roll_refuses_a_third_release`, `tests/upgrade/test_old_formats.py` |
| [K229](bugs/K229-default-roll-stops.md) | With its default limits, a roll to 0.5 stops under write load | fixed | None: release 0.6 adds no latency to its predecessor, so the allowance and its test are deleted |
| [K230](bugs/K230-conditional-write-undoes-batch.md) | Without a fault, a conditional write undoes a logged batch that edits a list | fixed | `tests/regression/conditional_writes/test_conditional_write_beside_batch.py` |
| [K231](bugs/K231-short-wall-clock-step.md) | After a wall clock step of 3 s, a nearly correct client's schema statements and conditional writes fail | fixed | `tests/regression/write_order/test_short_wall_clock_step.py::test_client_near_stepped_wall_clocks_executes_all_statements` |
| [K232](bugs/K232-full-move-target.md) | Removing or replacing a move's target with a full disk never ends | fixed | `tests/regression/membership/test_full_move_target.py::test_move_target_with_full_disk_is_removed` |
| [K233](bugs/K233-stalled-log-terminal.md) | A stalled terminal on standard error hangs the node | fixed | `tests/regression/durability/test_stalled_log_terminal.py::test_node_serves_and_stops_beside_stalled_terminal` |
| [K234](bugs/K234-restore-shadows-merged-writes.md) | A restore before a merge hides the returning copy's later updates | fixed | `tests/regression/recovery/test_forked_catalogs.py::test_update_after_restored_backup_is_exported` |
| [K235](bugs/K235-registrations-block-recover.md) | New nodes that cannot register block `recover` and `status` | fixed | `tests/regression/membership/test_registration_without_quorum.py::test_status_answers_while_new_nodes_wait_for_registration` |
| [K236](bugs/K236-stale-move-refuses-merge.md) | Before format 4, a record of an earlier merge makes `recover` refuse a later one | fixed | `tests/regression/recovery/test_forked_catalogs.py::test_copy_with_lost_schema_change_is_frozen_and_exported` |
| [K237](bugs/K237-aggregate-element-key.md) | `ttl` of an element whose key is an aggregate aborts the node | fixed | `tests/regression/cql/test_aggregate_element_key.py` |
| [K238](bugs/K238-listing-with-stale-role.md) | A node that has missed a GRANT denies an existing table at QUORUM | fixed | `tests/regression/tenant_isolation/test_listing_with_stale_role.py` |
| [K239](bugs/K239-prepared-write-omits-added-field.md) | After `ALTER TYPE ... ADD`, prepared writes of running clients silently omit the new field | fixed | `tests/regression/prepared_statements/test_prepared_user_type.py` |
| [K240](bugs/K240-table-created-during-import.md) | An import ends without comparing a table that was created during the copy | fixed | `tests/regression/imports/test_table_created_during_import.py` |
| [K241](bugs/K241-batch-recovery-congestion.md) | On a narrow WAN, the recovery of logged batches still stops writes indefinitely | fixed | `tests/regression/batches/test_batch_recovery_congestion.py`, `tests/simulation/paced_recovery_test.cc` |
| [K242](bugs/K242-full-disk-keeps-old-placement.md) | After a node addition, reads through a node with a full disk fail | fixed | `tests/regression/membership/test_full_disk_routing.py::test_node_with_full_disk_reads_from_added_nodes` |
| [K243](bugs/K243-loss-acceptance-stays-in-force.md) | `repair --accept-loss` accepts a loss that is found after it has ended | fixed | `tests/regression/damage/test_loss_acceptance.py::test_acceptance_ends_with_its_command` |
| [K244](bugs/K244-readable-block-is-discarded.md) | A block that becomes readable again is discarded | fixed | `tests/regression/damage/test_loss_acceptance.py::test_block_that_becomes_readable_again_loses_no_row` |
| [K245](bugs/K245-consecutive-log-damage.md) | Consecutive damaged records in two logs stop the shards, although no write is lost | open, not reached | `OpenBugTest.ConsecutiveDamagedRecordsInTwoLogsAreRepaired` in `tests/simulation/open_bugs_test.cc` |
| [K246](bugs/K246-recreated-role-gains-grant.md) | A merge gives a re-created role the later grants of its predecessor | fixed | `tests/regression/recovery/test_forked_catalogs.py::test_frozen_copy_changes_no_role` |
| [K247](bugs/K247-merged-type-invalid-in-key.md) | A merge of types puts a duration into a primary key | fixed | `tests/regression/recovery/test_forked_catalogs.py::test_copy_with_lost_schema_change_is_frozen_and_exported` |
| [K248](bugs/K248-waiting-node-listed-as-absent.md) | `recover` lists running nodes as absent | fixed | `tests/regression/recovery/test_recover_completion.py::test_running_nodes_with_inconsistent_directories_are_not_absent` |
| [K249](bugs/K249-recover-races-with-record-change.md) | `recover --remove-absent-nodes` fails when a node changes the cluster record | fixed | `tests/regression/recovery/test_recover_record_race.py` |
| [K250](bugs/K250-resends-fill-narrow-links.md) | On a narrow WAN, writes fail for many times the transfer time of a partition's backlog | fixed | `tests/regression/batches/test_batch_recovery_congestion.py::test_writes_succeed_once_pending_entries_are_transferred` |
| [K251](bugs/K251-stores-of-lost-descriptors.md) | Stores whose descriptor a recovery has lost stay forever | fixed | `tests/regression/recovery/test_stores_of_lost_descriptors.py` |
| [K252](bugs/K252-event-overflow-skips-permission.md) | An overflowing event queue skips the permission check | fixed | `tests/unit/cql/session_test.cc`, `SessionTest.EventQueueOverflowRevealsNoRevokedKeyspace` |
| [K253](bugs/K253-returning-lost-moves.md) | A node that returns with lost moves ends recovered quorums | fixed | `tests/regression/recovery/test_return_with_lost_moves.py`, `tests/regression/recovery/test_return_of_lost_member.py` |
| [K254](bugs/K254-definition-copy-memory.md) | Definition copies take a node past its memory limit during `recover` | fixed | `tests/regression/recovery/test_definition_copy_memory.py` |
| [K255](bugs/K255-replacement-beside-full-node.md) | `node replace` is refused because of a full node that would receive nothing | fixed | `tests/regression/membership/test_replacement_beside_full_node.py` |
| [K256](bugs/K256-slower-batch-recovery.md) | Logged batches recover more slowly | refuted | None, because BATCH.2 names no time |
| [K257](bugs/K257-long-decimal-operands.md) | Conditions with long decimal operands block an event loop | fixed | `tests/regression/tenant_isolation/test_costly_row_reads.py::test_condition_with_long_decimal_operands_does_not_occupy_an_event_loop` |
| [K258](bugs/K258-decimal-key-scans-row.md) | Selecting the decimal key of a large row fails other tenants' reads | fixed | `tests/regression/tenant_isolation/test_costly_row_reads.py::test_selection_of_decimal_key_fails_no_read_of_another_tenant` |
| [K259](bugs/K259-loop-merges-unsplit-row.md) | After a bulk load of a collection, small reads of its row block an event loop | fixed | `tests/regression/tenant_isolation/test_costly_row_reads.py::test_reads_after_bulk_load_of_a_collection_do_not_occupy_an_event_loop`, `tests/unit/storage/read_cost_test.cc` |
| [K260](bugs/K260-conditional-writes-beside-list-edits.md) | Conditional writes and list edits of different rows run in turn, and most fail | fixed | `tests/regression/tenant_isolation/test_shared_connection_load.py::test_conditional_inserts_succeed_beside_list_edits_of_other_rows` |
| [K261](bugs/K261-table-creations-run-in-turn.md) | CREATE KEYSPACE IF NOT EXISTS makes table creations run in turn and time out | fixed | `tests/regression/tenant_isolation/test_shared_connection_load.py::test_table_creations_succeed_beside_repeated_keyspace_creations` |
| [K262](bugs/K262-conditional-append-beside-slow-write.md) | A conditional append follows a slow append that its condition did not see | fixed | `tests/regression/conditional_writes/test_conditional_append_beside_slow_write.py` |
| [K263](bugs/K263-requests-overtake-schema-changes.md) | A DROP overtakes the CREATE of a wide table, and a condition overtakes a TRUNCATE | fixed | `tests/regression/pipelining/test_pipelined_schema_changes.py` |
| [K264](bugs/K264-type-creations-fail-table-statements.md) | Repeated `CREATE TYPE IF NOT EXISTS` makes table statements time out | fixed | `tests/regression/tables/test_repeated_type_creation.py` |
| [K265](bugs/K265-prepared-statement-after-recreation.md) | A tenant's prepared statement with a user type does not survive its table's re-creation | fixed | `tests/regression/prepared_statements/test_prepared_after_recreation.py` |
| [K266](bugs/K266-batch-omits-added-field.md) | A prepared batch of the Node.js driver omits an added field | fixed | `tests/regression/prepared_statements/test_prepared_user_type_batch.py` |
| [K267](bugs/K267-index-update-of-imported-list.md) | After an import, a list update by index overwrites another element | fixed | `tests/regression/imports/test_edit_of_imported_list.py` |
| [K268](bugs/K268-packed-read-times-out.md) | A read of a packed collection times out instead of naming the limit | fixed | `tests/regression/tenant_isolation/test_costly_row_reads.py::test_read_of_long_collection_succeeds_or_names_the_limit` |
| [K269](bugs/K269-fenced-late-batch-loses.md) | Beside release 0.3, a late batch that overlaps `ALTER TABLE` is acknowledged although it lost | fixed | `tests/regression/batches/test_late_batch_during_column_addition.py`, and `LateBatchTest` in `tests/simulation/late_batch_test.cc` |
| [K270](bugs/K270-conditional-index-precedes-append.md) | A conditional edit by index misses its connection's earlier append | fixed | `tests/regression/pipelining/test_pipelined_conditional_list_edit.py` |
| [K271](bugs/K271-unanswered-append-in-roll.md) | During a roll, a list append gets no answer | fixed | `tests/regression/upgrade/test_late_write_beside_stopped_replica.py` |
| [K272](bugs/K272-revived-prepared-id.md) | A Node.js client writes with a wrong type after a table regains its original types | fixed | `tests/regression/prepared_statements/test_prepared_after_type_reversal.py`, `tests/integration/test_prepared_statements.py::test_nodejs_driver_gets_no_metadata_of_another_id` |
| [K273](bugs/K273-named-value-omits-added-field.md) | A gocql write that binds by name omits an added field | fixed | `tests/regression/prepared_statements/test_named_user_type_value.py` |
| [K274](bugs/K274-ignored-collection-ttls-differ.md) | With `--ignore-collection-ttls`, an import reports equal rows as different | fixed | `tests/regression/imports/test_import_without_collection_ttls.py` |
| [K275](bugs/K275-import-skips-null-clustering.md) | An import omits rows with a null clustering column and reports "0 differ" | fixed | `tests/differential/test_migration.py::test_successful_copy_omits_no_row_with_null_clustering_column` |
| [K276](bugs/K276-truncate-discards-pipelined-write.md) | A TRUNCATE discards the next write of its connection | fixed | `tests/regression/truncation/test_writes_after_truncate.py::test_truncate_keeps_next_write_of_its_connection` |
| [K277](bugs/K277-truncate-tolerance-includes-lead.md) | A TRUNCATE discards a write that starts over 250 ms after it | fixed | `tests/regression/truncation/test_writes_after_truncate.py::test_truncate_keeps_write_that_starts_250_ms_later` |
| [K278](bugs/K278-partition-during-truncate.md) | A partition during a TRUNCATE stops local reads of its table | fixed | `tests/regression/truncation/test_cut_off_region_during_truncate.py`, and `CutOffRegionTest` in `tests/unit/catalog/cache_test.cc` |
| [K279](bugs/K279-merged-duration-in-set.md) | A merge of types still puts a duration into a set | fixed | `tests/regression/recovery/test_forked_catalogs.py::test_copy_with_lost_schema_change_is_frozen_and_exported` |
| [K280](bugs/K280-speculative-write-to-shared-row.md) | A paused coordinator fails writes to a shared row despite the recommended settings | impossible | `tests/regression/write_order/test_write_order.py::test_write_that_a_newer_one_has_overtaken_is_refused`, `tests/regression/write_order/test_speculative_write_to_shared_row.py` |
| [K281](bugs/K281-truncate-lets-insert-undo-delete.md) | An insert that waits for a TRUNCATE undoes a later delete | fixed | `tests/regression/truncation/test_delete_during_truncate.py` |
| [K282](bugs/K282-acceptance-skips-kept-file-of-peer.md) | `repair --accept-loss` discards a block that has just become readable on a peer | fixed | `tests/regression/damage/test_loss_acceptance.py::test_acceptance_keeps_block_that_has_just_become_readable_on_peer` |
| [K283](bugs/K283-restart-pins-log.md) | After a restart, a pending entry keeps the whole log again | fixed | `tests/regression/durability/test_log_cap_with_pending_entry.py::test_log_is_released_beside_pending_entry` |
| [K284](bugs/K284-list-slice-scans-prefix.md) | Reads near the end of a long list time out | partly fixed | `tests/unit/storage/read_cost_test.cc` |
| [K285](bugs/K285-decimal-key-scans-large-cells.md) | Selecting the decimal key of a row with large cells still times out | partly fixed | `tests/unit/storage/read_cost_test.cc` |
| [K286](bugs/K286-many-definition-copies.md) | A few hundred altered types still exceed the memory limit during `recover` | fixed | `tests/regression/recovery/test_many_definition_copies.py` |
| [K287](bugs/K287-field-addition-after-recreation.md) | After a table's re-creation, `ALTER TYPE ... ADD` breaks its prepared statements | impossible | `tests/regression/prepared_statements/test_reprepare_after_recreation.py` |
| [K288](bugs/K288-lost-time-server-epoch.md) | After a node returns with a lost time server epoch, the time servers never change again | fixed | `tests/regression/time_servers/test_lost_time_server_epoch.py` |
| [K289](bugs/K289-drops-fail-backup.md) | Without a fault, tenants that drop tables fail every backup of the cluster | fixed | `tests/regression/backup/test_backup_beside_drops.py` |
| [K290](bugs/K290-imported-time-key.md) | An imported row whose key has a `time` of 24:00 cannot be read or deleted by key | fixed | `tests/differential/test_migration.py::test_imported_time_key_can_be_deleted` |
| [K291](bugs/K291-decimal-results.md) | `avg` of decimals, and decimal arithmetic with a float, differ from Cassandra | refuted | `tests/regression/cql/test_decimal_results.py` |
| [K292](bugs/K292-delay-taken-for-clock-correction.md) | A lasting delay is taken for the correction of a clock that is ahead | fixed | `tests/regression/write_order/test_delay_of_clock_ahead.py` |
| [K293](bugs/K293-merged-role-keeps-old-connections.md) | After a merge, a dropped role's connection acts as its successor | fixed | `tests/regression/recovery/test_forked_catalogs.py::test_frozen_copy_changes_no_role` |
| [K294](bugs/K294-restore-omits-global-grants.md) | A restore of a cluster omits the grants on all keyspaces of a role that was restored before | fixed | `tests/regression/backup/test_restore_of_global_grants.py` |
| [K295](bugs/K295-delete-of-lagging-client-is-undone.md) | A delayed insert undoes the later delete of a client whose clock is behind | open | `tests/regression/write_order/test_delete_of_lagging_client.py` |
| [K296](bugs/K296-conditional-writes-beside-static-list.md) | Conditional writes and list edits without a common cell still run in turn, and most fail | partly fixed | `tests/regression/pipelining/test_static_list_edit_load.py` |
| [K297](bugs/K297-truncate-splits-interrupted-batch.md) | A stalled TRUNCATE erases part of a later logged batch whose coordinator fails | fixed | `tests/regression/truncation/test_interrupted_batch_beside_truncate.py`, and `FencedPartTest` in `tests/unit/batch/batch_writer_test.cc` |
| [K298](bugs/K298-lost-removal-discards-returning-copy.md) | A returning node's lost removal gives up its copy without confirmation | fixed | `tests/regression/recovery/test_return_with_lost_removal.py` |
| [K299](bugs/K299-pipelined-statement-misses-definition.md) | A pipelined statement misses the definition that precedes it | fixed | `tests/regression/pipelining/test_pipelined_schema_changes.py::test_statement_is_valid_after_pipelined_change` |
| [K300](bugs/K300-damaged-snapshot-source.md) | A damaged snapshot source delays convergence beyond 30 s | fixed | `tests/simulation/backlog_test.cc`, `SmallLogCapTest.DamagedSnapshotSourceIsReplacedQuickly` |
| [K301](bugs/K301-token-of-empty-key.md) | A scan from `token('')` silently omits half of the table | fixed | `tests/regression/cql/test_token_of_empty_key.py` |
| [K302](bugs/K302-accepted-loss-counts-as-delete.md) | A merge deletes the rows that `repair --accept-loss` gave up | fixed | `tests/regression/recovery/test_return_after_accepted_loss.py` |
| [K303](bugs/K303-lost-finalization-stops-old-release.md) | A lost finalization returns, and stops the nodes that were rolled back | fixed | `tests/regression/recovery/test_return_without_restart.py::test_resumed_node_with_lost_finalization_meets_no_rolled_back_node` |
| [K304](bugs/K304-truncate-refuses-other-tables.md) | Writes that wait for a TRUNCATE make requests for other tables fail | fixed | `AdmissionControlTest.WritesThatWaitForATruncationFailNoRequestForAnotherTable` in `tests/unit/cql/admission_control_test.cc`; `tests/regression/truncation/test_requests_beside_truncate.py` |
| [K305](bugs/K305-successor-listed-as-absent.md) | `recover --remove-absent-nodes` lists a running node as absent | fixed | `tests/regression/recovery/test_recover_report_after_removal.py` |
| [K306](bugs/K306-short-user-type-key.md) | gocql returns a partition key with a field of the previous row | fixed | `tests/regression/cql/test_short_user_type_key.py` |
| [K307](bugs/K307-read-of-released-record.md) | A read of a deleted large row uses freed memory | fixed | `tests/unit/storage/fragment_recovery_test.cc`, `ReadOfDeletedSplitRowUsesNoReleasedRecord` |
| [K308](bugs/K308-import-stores-masked-values.md) | An import stores the values that Cassandra has masked | fixed | `tests/differential/test_masked_import.py` |
| [K309](bugs/K309-old-rebalancer-replaces-fenced-node.md) | An earlier release replaces a node that a recovery has fenced | fixed | `tests/regression/recovery/test_rollback_after_recovery.py` |
| [K310](bugs/K310-second-removal-ignores-pending-moves.md) | The space check of `node remove` ignores an earlier removal | fixed | `tests/regression/membership/test_second_removal_space.py` |
| [K311](bugs/K311-resume-with-other-writer.md) | `backup --resume --on-nodes` reports a damaged backup | fixed | `tests/regression/backup/test_resume_with_other_writer.py` |
| [K312](bugs/K312-restore-overcounts-large-rows.md) | `restore` counts a large row several times | fixed | `tests/regression/backup/test_restored_row_count.py` |
| [K313](bugs/K313-ttl-moves-to-equal-element.md) | With `--ignore-collection-ttls`, an import gives a permanent list element a TTL | fixed | `tests/regression/imports/test_import_of_expiring_duplicate.py` |
| [K314](bugs/K314-restore-regrants-revoked-access.md) | A restore returns a revoked grant on all keyspaces to an existing role | fixed | `tests/regression/backup/test_restore_of_revoked_global_grant.py` |
| [K315](bugs/K315-snapshot-retry-waits-for-silent-node.md) | Beside a silent node, a backup that repeats its snapshot fails | fixed | `tests/regression/backup/test_backup_retry_beside_silent_node.py` |
| [K316](bugs/K316-full-spare-blocks-replacement.md) | A spare with a full disk blocks the automatic replacement, although another spare has room | fixed | `tests/regression/membership/test_replacement_with_full_spare.py` |
| [K317](bugs/K317-alternating-creations-and-additions.md) | Alternating creations and additions of one connection time out | fixed | `tests/regression/pipelining/test_pipelined_schema_changes.py::test_alternating_creations_and_additions_succeed` |
| [K318](bugs/K318-import-with-cached-permissions.md) | An import stores masked values while Cassandra caches the role's old permissions | fixed | `tests/differential/test_masked_import.py::test_copy_after_grant_stores_no_masked_value` |
| [K319](bugs/K319-running-lost-member.md) | A lost member that returns without a restart is never merged | fixed | `tests/regression/recovery/test_return_of_lost_member.py::test_lost_member_exits_after_heal` |
| [K320](bugs/K320-lost-fields-of-wide-types.md) | `recover` restores fewer lost fields of wide types | fixed | `tests/regression/recovery/test_recovery_of_tables.py::test_value_with_lost_type_field_is_readable`, `DefinitionCopiesTest` |
| [K321](bugs/K321-resumed-node-outdates-image.md) | After a recovery from an image, a resumed node stops all recovered shards | fixed | `tests/regression/recovery/test_return_without_restart.py::test_resumed_node_does_not_outdate_recovered_image` |
| [K322](bugs/K322-resumed-node-spreads-finalization.md) | A resumed node with a lost finalization stops the nodes that were rolled back | fixed | `tests/regression/recovery/test_return_without_restart.py::test_resumed_node_with_lost_finalization_meets_no_rolled_back_node` |
| [K323](bugs/K323-replacement-refused-beside-removal.md) | `node replace` is refused because an earlier removal lacks space | fixed | `tests/regression/membership/test_replacement_beside_removal.py` |
| [K324](bugs/K324-many-revived-prepared-ids.md) | A Node.js client with over 256 concurrent statements writes with a wrong type | fixed | `tests/regression/prepared_statements/test_many_prepared_after_type_reversal.py` |
| [K325](bugs/K325-refuted-list-edits-run-in-turn.md) | Refuted conditional list edits make most conditional writes of their partition fail | partly fixed | `tests/regression/pipelining/test_refuted_list_edit_load.py` |
| [K326](bugs/K326-repeated-write-gets-later-ttl.md) | A write gets the default TTL that its connection sets after it | fixed | `tests/regression/tables/test_write_before_default_ttl.py` |
| [K327](bugs/K327-slow-removal-of-absent-value.md) | A slow removal of an absent list value misses a conditional addition of it | fixed | `tests/regression/lists/test_slow_removal_of_absent_value.py` |
| [K328](bugs/K328-delayed-write-after-clock-stop.md) | After stops of the time servers' hardware clocks, a delayed insert undoes a delete | fixed | `tests/regression/write_order/test_delayed_write_after_clock_stop.py::test_delayed_insert_loses_to_delete_after_clock_stops` |
| [K329](bugs/K329-held-write-blocks-conditions.md) | A write that waits for a DROP blocks conditional writes to other tables | fixed | `tests/regression/pipelining/test_conditions_behind_held_writes.py` |
| [K330](bugs/K330-lost-replica-state-restores-rows.md) | Log damage leaves rows of an absent replica, which return with a later move | fixed | `tests/simulation/lost_state_test.cc` |
| [K331](bugs/K331-delayed-first-request.md) | While the cluster time is ahead, a connection's delayed first write loses to an earlier one | fixed | `tests/regression/write_order/test_delayed_first_request.py`, and `ClockTest.OverlappingRestartsKeepTheClusterTimeAtTheWallClocks` in `tests/unit/clock/clock_test.cc` |
| [K332](bugs/K332-reconstructed-record-skips-foreign-check.md) | A node without its cluster record starts although both peers belong to other clusters | fixed | `StartupPlanTest.RefusesDirectoryWithoutRecordIfBothPeersAreForeign` in `tests/simulation/startup_plan_test.cc` |
| [K333](bugs/K333-waiting-node-writes-manifest.md) | A node that waits for its matching parts writes a manifest | fixed | `StartupPlanTest.RestoresManifestOnlyOnceResetIsPermitted` in `tests/simulation/startup_plan_test.cc` |
| [K334](bugs/K334-delayed-truncate-lowers-generation-start.md) | A delayed TRUNCATE lets an old insert undo a later delete and TRUNCATE | fixed | `tests/regression/truncation/test_generation_start.py::test_delayed_truncate_does_not_admit_insert_from_before_later_truncate` |
| [K335](bugs/K335-truncate-discards-delete-keeps-insert.md) | A TRUNCATE discards a delete but keeps the earlier insert | fixed | `tests/regression/truncation/test_generation_start.py::test_delayed_insert_loses_to_delete_during_truncate` |
| [K336](bugs/K336-rollback-before-merge.md) | After `recover`, an offered rollback to 0.3 deletes the fenced node's writes | fixed | `tests/regression/recovery/test_rollback_after_recovery.py` |
| [K337](bugs/K337-field-of-interrupted-addition.md) | `recover` loses a field whose first `ALTER TYPE` was interrupted, and a new field has its values | fixed | `tests/regression/recovery/test_lost_field_of_interrupted_addition.py` |
| [K338](bugs/K338-column-of-redefined-type.md) | After `recover`, a column of a redefined type returns values of other fields | fixed | `tests/regression/recovery/test_recovery_of_redefined_types.py` |
| [K339](bugs/K339-truncate-discards-write-after-answer.md) | A TRUNCATE discards a write that starts after its answer | fixed | `tests/regression/truncation/test_generation_start.py::test_answered_truncate_keeps_next_insert` |
| [K340](bugs/K340-keyspace-changes-starve-tables.md) | Frequent changes of a keyspace make its table statements time out | fixed | `RegisterTest.ChildIsUpdatedWhileItsParentChangesContinuously` in `tests/unit/catalog/register_test.cc`, `tests/regression/tables/test_repeated_type_creation.py` |
| [K341](bugs/K341-control-loop-index.md) | A clock message causes a read past the end of a vector | fixed | `tests/integration/test_cql_statements.py` with `TIDEMARK_BINARY=build/asan/tidemark`, which CI does not run |
| [K342](bugs/K342-many-damaged-snapshot-sources.md) | A source with many damaged shards still delays convergence beyond 30 s | fixed | `tests/regression/damage/test_catch_up_beside_damage.py` |
| [K343](bugs/K343-list-edit-overtakes-on-lagging-replica.md) | A conditional list edit overtakes its predecessor if the local replica lags | fixed | `tests/regression/lists/test_list_edits_on_lagging_replica.py` |
| [K344](bugs/K344-merge-after-unfinished-drop.md) | A `DROP KEYSPACE` that resumes after `recover` makes the merge delete the re-created keyspace | fixed | `tests/regression/recovery/test_forked_catalogs.py::test_copy_with_lost_schema_change_is_frozen_and_exported` |
| [K345](bugs/K345-recovery-of-finished-restore.md) | After `recover`, a finished restore can be repeated, and undoes writes on intact shards | fixed | `tests/regression/recovery/test_recovery_of_finished_restore.py` |
| [K346](bugs/K346-merge-across-finalization.md) | After a merge across a finalization, rows keyed by an IPv4-mapped literal are not found | fixed | `tests/regression/recovery/test_forked_catalogs.py::test_copy_with_lost_schema_change_is_frozen_and_exported` |
| [K347](bugs/K347-rollback-status-of-old-node.md) | Through a node of release 0.4, `upgrade status` offers a rollback that is blocked | fixed | `tests/regression/recovery/test_rollback_after_recovery.py` |
| [K348](bugs/K348-field-of-recreated-type.md) | `recover` restores no lost field after one whose type was created again | fixed | `tests/regression/recovery/test_recovery_of_redefined_types.py::test_field_after_that_of_recreated_type_is_restored` |
| [K349](bugs/K349-lost-member-removal.md) | A node whose addition and removal were both lost gives up its copy | fixed | `tests/regression/recovery/test_return_of_lost_member.py::test_leaving_lost_member_is_exported_and_joins_again` |
| [K350](bugs/K350-lost-member-replacement.md) | An absent node whose addition was lost is replaced with the last copy of writes | fixed | `tests/regression/recovery/test_return_of_lost_member.py::test_leaving_lost_member_is_exported_and_joins_again` |
| [K351](bugs/K351-masked-collection-import.md) | An import stores masked collections while Cassandra caches the role's old permissions | fixed | `tests/differential/test_masked_import.py::test_copy_after_grant_stores_no_masked_collection` |
| [K352](bugs/K352-prepared-type-hint.md) | A prepared statement with a type hint stores wrong values after the type is re-created | fixed | `tests/regression/prepared_statements/test_prepared_type_hint.py` |
| [K353](bugs/K353-json-report-absent-nodes.md) | `recover --json` still lists running nodes as absent | fixed | `tests/regression/recovery/test_recover_report_after_removal.py::test_json_report_lists_no_running_node_as_absent` |
| [K354](bugs/K354-key-conversions.md) | A JSON decimal, and `to_date` before 1970, give other keys than in Cassandra | fixed | `tests/regression/cql/test_literal_conversions.py` |
| [K355](bugs/K355-user-name-case.md) | `CREATE USER` converts an unquoted name to lower case | fixed | `tests/regression/tenant_isolation/test_user_name_case.py` |
| [K356](bugs/K356-clock-stop-miscalibrates-connection.md) | After a stop of one node's hardware clock, a connection's deletes lose to earlier inserts | fixed | `tests/regression/write_order/test_delayed_write_after_clock_stop.py::test_delete_wins_on_connection_that_was_used_after_clock_stop` |
| [K357](bugs/K357-version-leads-differ-after-restart.md) | While a distant region is down, a restarted node uses another version lead | fixed | `tests/regression/write_order/test_version_lead_after_restart.py` |
| [K358](bugs/K358-slow-edit-of-long-list.md) | A slow removal from a long list misses a conditional append | fixed | `tests/regression/lists/test_slow_edit_of_long_list.py` |
| [K359](bugs/K359-retried-list-edit-is-overtaken.md) | A conditional write overtakes its connection's retried list edit | fixed | `tests/regression/conditional_writes/test_retried_conditional_list_edit.py` |
| [K360](bugs/K360-index-misses-earlier-conditional-write.md) | An update by index misses a conditional write that started earlier | fixed | `tests/regression/conditional_writes/test_index_edit_beside_conditional_write.py`, `tests/regression/conditional_writes/test_serial_order.py` |
| [K361](bugs/K361-refused-creation-repeats-proposal.md) | A CREATE TABLE above the quota repeats its proposal for 3 s | fixed | `tests/regression/tables/test_table_quota_beside_type_creation.py` |
| [K362](bugs/K362-margin-discards-batch-part.md) | A stalled TRUNCATE erases part of an interrupted batch that starts 350 ms later | fixed | `tests/regression/truncation/test_interrupted_batch_beside_truncate.py` |
| [K363](bugs/K363-delayed-drop-admits-insert.md) | After a delayed DROP, a delayed insert enters the re-created table | fixed | `tests/regression/truncation/test_generation_start.py::test_delayed_insert_loses_to_delete_before_delayed_drop` |
| [K364](bugs/K364-field-addition-breaks-type-hint.md) | `ALTER TYPE ... ADD` breaks a prepared statement with a type hint | impossible | `tests/regression/prepared_statements/test_prepared_across_field_addition.py::test_statement_with_type_hint_fails_only_for_its_type` |
| [K365](bugs/K365-field-addition-fails-nodejs-batch.md) | `ALTER TYPE ... ADD` fails Node.js batches that do not use the field | impossible | `tests/regression/prepared_statements/test_prepared_across_field_addition.py::test_nodejs_batch_fails_once_and_only_for_its_type` |
| [K366](bugs/K366-rollback-beside-lost-member.md) | An offered rollback to 0.3 deletes the unmerged writes of a lost member | fixed | `tests/regression/recovery/test_rollback_after_recovery.py` |
| [K367](bugs/K367-column-of-recreated-type.md) | After `recover`, a column of a small re-created type returns values of other fields | fixed | `tests/regression/recovery/test_recovery_of_redefined_types.py::test_column_gets_recreated_type` |
| [K368](bugs/K368-drop-overtakes-truncate.md) | A DROP that overtakes a TRUNCATE admits earlier inserts to the re-created table | fixed | `tests/regression/truncation/test_generation_start.py::test_delayed_insert_loses_to_drop_during_truncate` |
| [K369](bugs/K369-clock-stop-discards-real-client-lead.md) | After a hardware clock's stop, delayed inserts of a client that is ahead undo its deletes | fixed | `tests/regression/write_order/test_delayed_write_after_clock_stop.py::test_client_lead_survives_clock_stop` |
| [K370](bugs/K370-third-conditional-edit-times-out.md) | Before finalization, a connection's third concurrent conditional list edit times out | fixed | `tests/regression/pipelining/test_concurrent_conditional_edits.py` |
| [K371](bugs/K371-resend-across-version-lead-increase.md) | When a distant region returns, a resent insert undoes a delete | fixed | `tests/regression/write_order/test_version_lead_after_restart.py::test_resent_insert_loses_to_delete_when_distant_region_returns` |
| [K372](bugs/K372-removal-deletes-replaced-element.md) | A removal by value deletes the other value that a conditional write has set | fixed | `tests/regression/conditional_writes/test_index_edit_beside_conditional_write.py::test_removal_keeps_conditionally_replaced_element` |
| [K373](bugs/K373-edit-above-list-limit-times-out.md) | A successful edit that takes its lists above the read limit gets `WriteTimeout` | fixed | `tests/regression/lists/test_list_edit_at_size_limit.py` |
| [K374](bugs/K374-removal-of-unmerged-spare.md) | `node remove` of a running lost member silently gives up its unmerged writes | fixed | `tests/regression/recovery/test_return_with_lost_moves.py` |
| [K375](bugs/K375-claim-outdates-kept-copy.md) | After a recovery, two empty replicas wait for each other | fixed | `tests/simulation/unassigned_copy_test.cc` |
| [K376](bugs/K376-clock-stop-leaves-false-lead.md) | After a hardware clock's stop, some connections' deletes still lose to earlier inserts | fixed | `tests/regression/write_order/test_delayed_write_after_clock_stop.py::test_delete_wins_after_first_request_during_clock_stop` |
| [K377](bugs/K377-create-skips-wait-of-drop.md) | A concurrent CREATE skips the wait of a DROP that overtakes a TRUNCATE | fixed | `tests/regression/truncation/test_generation_start.py::test_delayed_insert_loses_to_drop_beside_truncate_and_create`, and `DelayedChangeTest.DropDoesNotOvertakeATruncationBeforeItsOwnTime` in `tests/unit/catalog/delayed_change_test.cc` |
| [K378](bugs/K378-truncate-discards-next-write.md) | An insert that starts after TRUNCATE has returned is acknowledged and discarded | fixed | `RemovalTimeTest.RemovalIsNotDecidedBeforeItsTime` in `tests/unit/catalog/delayed_change_test.cc`, and `tests/regression/truncation/test_write_after_answer.py` |
| [K379](bugs/K379-use-splits-batch.md) | USE moves the rows of an earlier, unanswered batch into the next keyspace | fixed | `PipeliningTest.LaterUseMovesNoEntryOfABatchThatYields` and `PipeliningTest.EveryKindOfRequestFollowsASlowUse` in `tests/unit/cql/pipelining_test.cc` |
| [K380](bugs/K380-fast-client-is-reordered.md) | A client whose clock is ahead loses its deletes to its own earlier inserts | fixed | `tests/fault/test_client_clocks.py::test_fast_client_keeps_its_order_across_nodes` |
| [K381](bugs/K381-equal-timestamps-lose-deletes.md) | With the documented Node.js settings, a delete loses to an insert of the same millisecond | fixed | `tests/regression/write_order/test_write_order.py::test_delete_beats_insert_with_the_same_timestamp`, `tests/regression/write_order/test_write_order.py::test_tied_writes_of_a_connection_are_ordered_as_sent_or_refused` |
| [K382](bugs/K382-implausible-timestamp-overwrites.md) | A write with the protocol timestamp 1 overwrites live rows | fixed | `tests/fault/test_client_clocks.py::test_implausible_timestamp_is_refused` |
| [K383](bugs/K383-restore-returns-access.md) | A restore returns access to a revoked or dropped role | partly fixed | `tests/regression/backup/test_restore_of_withdrawn_access.py` |
| [K384](bugs/K384-written-back-value-erases-field.md) | After `ALTER TYPE ... ADD`, a running Python client erases the new field | fixed | `tests/regression/prepared_statements/test_incomplete_user_type_value.py` |
| [K385](bugs/K385-torn-partition-read.md) | An aggregate, or one page, shows half of a batch in one partition | fixed | `tests/regression/cql/test_large_partition_isolation.py`, `tests/unit/cql/partition_isolation_test.cc` |
| [K386](bugs/K386-late-attempt-revives-expired-row.md) | A late attempt revives an expired row | fixed | `tests/fault/test_client_clocks.py::test_ttl_counts_from_the_timestamp` |
| [K387](bugs/K387-nan-keys-and-null-in-condition.md) | `NaN` and `-NaN` are two partition keys, and `IF v IN ?` refuses a null element | fixed | `tests/regression/cql/test_literal_conversions.py`, `tests/regression/cql/test_null_operands.py` |
| [K388](bugs/K388-lost-target-state-restores-rows.md) | Log damage leaves a move's imported rows, which return with a later move | fixed | `LostTargetStateTest.ImportedRowDoesNotReturnAfterRedirectedMove` in `tests/simulation/lost_state_test.cc` |
| [K390](bugs/K390-recovery-deletes-unconfirmed-entry.md) | After `recover` has trusted an old disk, the only copy of a write is deleted | fixed | `DiskEvidenceTest.KeepsUnconfirmedEntryAfterOperatorTrustedOldDisk` |
| [K400](bugs/K400-recovered-image-distrusts-itself.md) | A recovered image restarts as an old disk when it receives a new replica | fixed | `DiskEvidenceTest.RecoveredImageReceivesNewReplica` in `tests/simulation/disk_evidence_test.cc` |
| [K401](bugs/K401-drop-intent-outlives-copy.md) | The drop intent of a deleted copy applies to its successor | fixed | `tests/regression/recovery/test_forked_catalogs.py::test_copy_with_lost_schema_change_is_frozen_and_exported[truncation]` |
| [K410](bugs/K410-pipelined-fields-reordered.md) | The fields that one connection adds to a type get another order | fixed | `PipeliningTest.FieldsAreAddedInTheOrderOfSending` in `tests/unit/cql/pipelining_test.cc` |
| [K411](bugs/K411-fenced-conditional-write-overtaken.md) | A conditional write that is planned again is overtaken by the next one of its connection | fixed | `PendingWritesTest.SuccessorOfAFencedWriteIsReturnedInsteadOfSentAgain` in `tests/unit/serial/pending_writes_test.cc`; `simulate --scenario cql` |
| [K412](bugs/K412-refuted-write-evaluated-again.md) | A refuted conditional write is evaluated again after the next one of its connection | fixed | `PendingWritesTest.RetiredWriteIsSentAgainOnlyWithoutASuccessor` and `PendingWritesTest.RetiredWriteReturnsTheRefutationOfItsVerdict` in `tests/unit/serial/pending_writes_test.cc` |
| [K420](bugs/K420-superseded-write-after-clock-stop.md) | After a stop of its node's hardware clock, a late write is acknowledged and dropped | fixed | `LateWriteTest.StopOfHardwareClockMakesNoEarlierWriteASuccessor` in `tests/simulation/late_write_test.cc` |
| [K421](bugs/K421-correct-client-refused-before-finalization.md) | A correct client gets `Invalid` after faults of the time servers | partly fixed | `RequestStartTest.TimestampOfTheTimeServersWallClockIsNotBlamedOnTheClient`, and `simulate --scenario cql --with truncate,drop,alter,roles,prepared,faults --first-seed 2067`, `OpenClockBugTest.NodeThatPollsOnlyRelaysDoesNotBlameCorrectClient` |
| [K430](bugs/K430-future-generation-start.md) | After the cluster time is set back, a truncated table discards every write | fixed | `RemovalTimeTest.RemovalResetsAGenerationStartAfterTheClockWasSetBack` in `tests/unit/catalog/delayed_change_test.cc`, and `QueryEngineTest.RefusesWriteBeforeGenerationThatStartsInTheFuture` in `tests/unit/cql/query_engine_test.cc` |
| [K431](bugs/K431-truncate-erases-unguarded-part.md) | A stalled TRUNCATE erases a batch part that is written after its search | fixed | `FencedPartTest.EntersTheGenerationOfATruncationThatHasYetToFence` in `tests/unit/batch/batch_writer_test.cc` |
| [K432](bugs/K432-select-omits-listed-column.md) | `SELECT *` omits a column that `system_schema` has shown on the same node | fixed | `CacheTest.LoadUsesWhatAListingOfItsNodeHasShown` in `tests/unit/catalog/cache_test.cc` |
| [K440](bugs/K440-partial-row-beside-batch.md) | A logged batch or a late write leaves a partial row beside a conditional write | fixed | `tests/regression/conditional_writes/test_serial_order.py`, `ReservationTest` in `tests/simulation/reservation_test.cc` |
| [K441](bugs/K441-delayed-write-below-conditional-write.md) | A write that a fault holds at its origin takes effect below a conditional write | fixed | `BarrierTest.WriteAtIsolatedOriginNeverTakesEffect` in `tests/simulation/reservation_test.cc` |
| [K442](bugs/K442-conditional-writes-livelock.md) | After one stall, a busy partition's conditional writes keep failing | fixed | `SerialStallTest` in `tests/simulation/serial_failover_test.cc` |
| [K443](bugs/K443-edit-misses-slow-write.md) | A list edit restores an element that a slow write has removed | fixed | `tests/regression/conditional_writes/test_serial_order.py`, `ReservationTest` in `tests/simulation/reservation_test.cc` |
| [K444](bugs/K444-refutation-omits-null-columns.md) | A refuted condition omits its null columns behind its connection's update | fixed | `tests/regression/conditional_writes/test_refutation_after_plain_write.py` |
| [K445](bugs/K445-later-write-hides-lower-write.md) | A write above the ballot hides a lower one from a condition | fixed | `simulate --scenario cql` |
| [K446](bugs/K446-refutation-shows-later-row.md) | A refuted condition shows the row of its connection's later update | fixed | `tests/regression/conditional_writes/test_refutation_after_plain_write.py` |
| [K447](bugs/K447-timeout-denies-execution.md) | A timeout says that a write with an effect was not executed | fixed | `QueryEngineTest.DoesNotDenyExecutionIfRepetitionOfFencedWriteIsRefused` in `tests/unit/cql/query_engine_test.cc` |
| [K448](bugs/K448-conditional-append-precedes-creating-append.md) | An append with IF EXISTS precedes the append that created its row | fixed | `OperationOrderTest.DefersAppendThatTestsExistenceOfRowWithHigherAppend` in `tests/unit/serial/operation_order_test.cc` |
| [K450](bugs/K450-load-generator-rejects-lagging-row.md) | The load generator reports a lagging replica's row as a wrong answer | fixed | `bench/loadgen/workload/record_table_test.go` |
| [K451](bugs/K451-null-fields-and-empty-json.md) | `IF u = {a: null}` and `to_json` of an empty number differ from Cassandra | fixed | `tests/regression/cql/test_null_operands.py` |
| [K460](bugs/K460-conditional-removal-misses-held-batch.md) | A conditional list edit misses an acknowledged batch with a lower version | fixed | `ReservationTest.OvertakenWriteIsRefusedForTestedColumn` and `ConditionWaitsForReservationOfTestedColumn` in `tests/simulation/reservation_test.cc` |
| [K461](bugs/K461-late-index-update-uses-later-element.md) | A late update by index uses an element that a later write appended | fixed | `QueryEngineTest.RefusesLateUpdateByIndexOfElementWithHigherVersion` in `tests/unit/cql/query_engine_test.cc` |
| [K480](bugs/K480-long-clustering-keys-conflict.md) | Writes to distinct rows conflict if their clustering keys share 48 bytes | fixed | `tests/regression/lists/test_edits_with_long_clustering_keys.py` |
| [K481](bugs/K481-list-removals-starve-conditional-writes.md) | Plain list removals starve another client's conditional writes | fixed | `tests/regression/conditional_writes/test_starvation_by_list_removals.py` |
| [K482](bugs/K482-json-insert-keeps-added-column.md) | INSERT JSON keeps a column that its connection has just added and written | fixed | `tests/regression/pipelining/test_json_insert_after_column_addition.py` |
| [K490](bugs/K490-export-of-recreated-type.md) | An export replaces the fields of a re-created type with blobs | fixed | `tests/regression/recovery/test_export_of_recreated_type.py` |
| [K491](bugs/K491-export-of-recreated-keyspace.md) | `--schemas-from` is ignored for a keyspace whose name the cluster has reused | fixed | `tests/unit/cli/export_schema_test.cc`, `tests/regression/recovery/test_export_of_recreated_keyspace.py` |
| [K492](bugs/K492-export-with-damaged-small-file.md) | An export fails if `manifest.json` or the cluster record is damaged | fixed | `tests/regression/recovery/test_export_with_damaged_small_file.py` |
| [K493](bugs/K493-export-of-expired-scale.md) | An export takes the scale of a decimal key from an expired write | fixed | `tests/regression/recovery/test_export_of_expired_scale.py` |
| [K494](bugs/K494-frozen-after-old-recovery.md) | After a recovery of release 0.5, a copy that lost no schema change stays frozen | fixed | `tests/regression/recovery/test_return_after_old_recovery.py` |
| [K510](bugs/K510-index-error-after-later-delete.md) | A list edit reports an invalid index because of a later delete | fixed | `tests/regression/lists/test_index_before_later_delete.py` |
| [K511](bugs/K511-conditional-write-misses-grant.md) | A conditional write is refused just after `GRANT SELECT` | fixed | `simulation_cql_catalog_seeds` in `tests/simulation/CMakeLists.txt` |
| [K540](bugs/K540-creation-without-clock-admits-delayed-write.md) | A table that is re-created without a clock admits a write from before a later drop | fixed | `DelayedChangeTest.RecreationWaitsForTheClock` in `tests/unit/catalog/delayed_change_test.cc` |
| [K541](bugs/K541-model-rejects-shifted-conditional-index.md) | The simulation's model rejects a conditional index edit that follows a later prepend | fixed | `simulation_cql_catalog_seeds` in `tests/simulation/CMakeLists.txt` runs the rule; no fixed seed reaches this case |
| [K550](bugs/K550-simultaneous-replacements-overfill.md) | Simultaneous automatic replacements can overfill their targets | fixed | `RebalanceTest.LostRackIsReplacedOnlyAsFarAsItsReplicasFitTogether` in `tests/unit/cluster/rebalance_test.cc` |
| [K560](bugs/K560-discard-of-incomplete-export.md) | `--discard-exported` deletes copies whose rows the export cannot restore | fixed | `tests/regression/recovery/test_export_losses.py` |
| [K570](bugs/K570-old-conditional-write-seems-undecided.md) | A conditional write of a lagging client is reported as undecided | fixed | `tests/fault/test_client_clocks.py::test_conditional_write_of_lagging_clock_is_refused_with_its_cause` |
| [K580](bugs/K580-backlog-blocks-new-sessions.md) | A loader's backlog blocks its tenant's new sessions | fixed | `BacklogTest.BacklogOfOneConnectionDoesNotDelayAnotherOfItsTenant` |
| [K581](bugs/K581-drain-leaves-queue-unanswered.md) | A drain leaves queued requests unanswered | fixed | `BacklogTest.DrainAnswersEveryQueuedRequestWithinASecond` |
| [K582](bugs/K582-reads-refused-after-clock-step.md) | Reads are refused after the client's clock steps back | fixed | `BacklogTest.ReadsAreNotRefusedAfterTheClientClockStepsBack` |
| [K583](bugs/K583-quota-halved-without-replica.md) | A quota is halved while the node that divides it is down | fixed | None; the tester's reproduction was run again |
| [K584](bugs/K584-timely-writes-block-late-ones.md) | Timely writes block the late ones that they wait for | fixed | `AdmissionControlTest.RequestsThatPassALateOneAndWaitForItDoNotBlockIt` |
| [K600](bugs/K600-condition-skips-earlier-batch.md) | A condition sees a plain write without the logged batch that precedes it | fixed | `tests/regression/conditional_writes/test_condition_skips_earlier_batch.py` |
| [K601](bugs/K601-conditional-write-denied-after-grant.md) | A node that has missed a grant denies a conditional write | fixed | `tests/regression/tenant_isolation/test_conditional_write_after_grant.py` |
| [K630](bugs/K630-undecided-epoch-refuses-writes.md) | An undecided timestamp epoch refuses writes | open | `RequestStartTest.SlowDecisionOfALowerLeadRefusesNoTimestamp` |
| [K631](bugs/K631-series-of-changes-fails-write.md) | A series of schema changes fails a concurrent write | fixed | `FinalizedSchemaRaceTest.SeriesOfAlterationsPausesForWrites`, `tests/fault/test_schema_propagation.py::test_changes_fail_no_concurrent_write` |
| [K640](bugs/K640-superseded-write-missed-by-condition.md) | A late write is acknowledged although a conditional write has missed it | fixed | `tests/regression/conditional_writes/test_superseded_write.py`, `WriteConflictTest.ConditionalWriteIsNoSuccessor` |
| [K760](bugs/K760-superseded-write-skips-lease.md) | A superseded write is acknowledged while the home replica still serves the old value | fixed | `LateWriteTest.SupersededWriteOutlastsLeaseOfHomeReplica` |
| [K660](bugs/K660-falling-constant-widens-removal.md) | A falling constant doubles the tolerance of `TRUNCATE` | partly fixed | `tests/unit/cql/statement_order_test.cc`, `OpenOrderBugTest.TruncationKeepsWriteThatStartsAfterIt` |
| [K632](bugs/K632-recover-misses-started-node.md) | `recover` counts a node that has just started as absent | fixed | `tests/regression/recovery/test_admin_endpoint_during_start.py` |
| [K761](bugs/K761-superseded-write-skips-read-floor.md) | A node acknowledges a superseded write, and then returns the older value | fixed | `LateWriteTest.SupersededWriteRaisesReadFloorAboveItsSuccessor` |
| [K700](bugs/K700-stalled-attempt-hides-acknowledged-write.md) | A stalled attempt hides its acknowledged call from a late write | fixed | `LateWriteTest.StalledAttemptOfAnAcknowledgedCallIsNoSuccessor` in `tests/simulation/late_write_test.cc` |
| [K701](bugs/K701-read-refused-for-its-timestamp.md) | A plain read that waits for the clock is refused for its timestamp | fixed | `SessionTest.PlainReadWaitsForTheClockWhateverItsTimestamp` in `tests/unit/cql/session_test.cc` |
| [K702](bugs/K702-grant-missed-beside-role-change.md) | A statement misses a grant while its role changes again | fixed | `RoleChangeTest.StatementUsesAGrantWhileTheRoleChangesAgain` in `tests/unit/cql/role_change_test.cc` |
| [K703](bugs/K703-first-request-names-old-role.md) | A connection's first request after a role change names the old revision | fixed | `RoleChangeTest.FirstRequestAfterAChangeNamesTheNewRevision` in `tests/unit/cql/role_change_test.cc` |
| [K800](bugs/K800-roll-restarts-isolated-nodes.md) | `upgrade roll` restarts all isolated nodes at once | fixed | `BatchPlannerTest.RestartsIsolatedNodesTogetherOnlyInRollback` |
| [K704](bugs/K704-ballot-below-write-of-its-microsecond.md) | A conditional write loses to a write with its timestamp that it has read | fixed | `ReservationTest.BallotExceedsOverwrittenWriteWithItsTimestamp` in `tests/simulation/reservation_test.cc` |
| [K780](bugs/K780-delayed-index-statement.md) | A delayed index statement undoes a later one that changed nothing | fixed | `tests/regression/tables/test_delayed_index_statements.py` |
| [K781](bugs/K781-index-listing-memory.md) | Listings of indexes reserve no memory | fixed | `tests/fault/test_statement_memory.py` |
| [K801](bugs/K801-cut-off-region-polls.md) | A region that is cut off saturates its nodes with repeated attempts | fixed | `QueryEngineTest.WaitsOneSecondForClockWithFewAttempts`, `RetryBudgetTest.ReadInCutOffRegionIsRefusedAfterFewAttempts` |
| [K802](bugs/K802-empty-datagrams-on-rare-links.md) | Rarely used links send 15 empty datagrams per message | fixed | `RedundantSenderTest.RarelyUsedStreamSendsNoEmptyDatagrams` |
| [K680](bugs/K680-conditional-write-in-ramp.md) | While the version lead falls, a conditional write undoes a write that started up to 100 ms later | fixed | `BarrierTest.ConditionalWriteUndoesNoLaterWriteInRamp` in `tests/simulation/reservation_test.cc` |
| [K762](bugs/K762-list-edit-skips-lease.md) | A list edit is acknowledged while the home replica still serves the removed element | fixed | `tests/regression/lists/test_list_edit_beside_read_lease.py`; `RegionalReadTest.SeesPublishedFloorOfNeighbor` |
| [K681](bugs/K681-voided-receipt-shortens-lease-wait.md) | A write is acknowledged inside a lease that lacks it, after a seal has voided its first entry | fixed | `LeaseWaitTest.CountsReportOfReceiptOnlyOnceItsEntryIsConfirmed` in `tests/unit/replication/lease_test.cc` |
| [K782](bugs/K782-delayed-removal-misses-explicit-timestamp.md) | A delayed removal erases a later write with an explicit timestamp | fixed | `tests/regression/truncation/test_delayed_statements.py` |
| [K783](bugs/K783-recovery-restores-backfill-mode.md) | A lossy recovery restores the backfill mode of a purged table | fixed | `tests/unit/server/catalog_plan_test.cc` |
| [K784](bugs/K784-restore-lacks-fenced-batch-part.md) | A restore lacks the part of a batch whose table was truncated later | fixed | `FencedPartTest.EntersTheHistoryBeforeItsIntentIsRemoved`, `QueryEngineTest.RefusesLoggedBatchWhoseHistoryWouldLackADiscardedWrite` |
| [K785](bugs/K785-restore-lacks-superseded-batch-part.md) | A restore lacks the part of a late batch that was overwritten | fixed | `LateBatchTest.SupersededPartIsOmittedOnlyWithoutHistory` |
| [K763](bugs/K763-late-append-beside-explicit-timestamp.md) | A late append precedes an acknowledged one if either has an explicit timestamp | fixed | `tests/regression/lists/test_late_addition_with_timestamp.py` |
| [K787](bugs/K787-restore-has-dropped-table.md) | A restore has a table that was dropped just after its series began | fixed | `ArchiverTest.DropJustAfterTheStartOfASeriesEndsTheTable` |
| [K786](bugs/K786-index-entry-amplification.md) | One write makes hundreds of megabytes of index entries | fixed | `SecondaryIndexTest.RowWithALongKeyMakesItsShardScan` |
| [K803](bugs/K803-roll-stops-all-time-servers-of-region.md) | `upgrade roll` restarts all time servers of a region together | fixed | `BatchPlannerTest.TakesShareOfOneRegionAndAtLeastOneNode` |
| [K804](bugs/K804-shed-writes-reserve-cells.md) | Before finalization, late writes that are shed sustain an overload | fixed | `QueryEngineTest.RefusesLateWriteBeforeItsReservationWhileSearchesAreShed` |
| [K805](bugs/K805-all-nodes-dial-time-servers.md) | All nodes of a large cluster dial the time servers when one fails | fixed | `ClockTest.ChangeOfTimeServersMakesFewNodesPollThem` |
| [K788](bugs/K788-many-indexes.md) | Thousands of indexes exceed the memory limit, and are built slowly | fixed | `SecondaryIndexTest.IndexBeyondTheLimitIsScanned` |
| [K806](bugs/K806-survivors-of-power-loss-saturate.md) | The surviving replicas of nodes that lose power saturate | fixed | `LargeRegionTest.SlowSurvivorGetsFewRepeatedRequests` |
| [K807](bugs/K807-writes-fail-during-roll.md) | A few writes fail during a roll under load | open | `bench/saltmere`, `tests/regression/upgrade/test_faults_of_previous_release.py::test_overtaken_write_of_stopping_node_succeeds_at_its_retry` |
| [K850](bugs/K850-delayed-read-makes-writes-late.md) | A busy event loop makes timely writes late | fixed | `ReceiveClockTest.EarlierBytesOfADelayedReadKeepTheirArrivalTime` |
| [K851](bugs/K851-retries-sustain-overload.md) | Speculative attempts sustain an overload at 60% of the capacity | fixed | `RetryGateTest.OnlyABudgetOfRetriesPassesWhileTheUsualWriteTakesAsLong` |
| [K852](bugs/K852-many-tenants-are-not-shed.md) | An overload from many tenants is not shed before the age limit | fixed | `ManyTenantsTest.EachWaitingTenantIsServedInEveryRound` |
| [K830](bugs/K830-committed-writes-fail-without-relays.md) | Committed writes time out when a region loses all its relays | fixed | `ClockTest.CommittedWritesOutlastAShortLossOfTheBounds` |
| [K831](bugs/K831-heal-connects-all-pairs.md) | After a heal, gossip connects each node to every node of the other side | fixed | `MembershipTest.HealedPartitionConnectsFewPairs` |
| [K832](bugs/K832-slow-replica-fails-writes-in-partition.md) | A starved node fails writes while a region is cut off, and lags after the heal | open | None; `bench/saltmere` on separate machines |
| [K930](bugs/K930-restore-tears-batch-between-truncations.md) | A restore tears a logged batch between two truncations | fixed | `RacingBatchTest.IsRestoredWholeBetweenTwoTruncations` |
| [K931](bugs/K931-recovery-continues-in-wrong-store-format.md) | A recovery continues a truncated table in a store that lacks its rows | fixed | `tests/regression/recovery/test_recovery_of_tables.py::test_floors_and_fences_of_lost_changes_block_nothing` |
| [K950](bugs/K950-restore-lacks-undecided-generation.md) | A restore lacks a generation that was decided during the last round | fixed | `ArchiverTest.EndsBeforeAWriteToAGenerationThatItDoesNotKnow` |
| [K975](bugs/K975-restore-through-previous-release.md) | A restore through nodes of release 0.5 breaks a counter table | fixed | `tests/upgrade/test_backup_releases.py::test_backup_of_finalized_cluster_needs_a_finalized_target` |
| [K932](bugs/K932-archiver-waits-for-idle-shards.md) | The archiver waits 40 s for idle shards (F35, F36) | fixed | `tests/integration/test_tenant_move.py` |
| [K951](bugs/K951-restore-takes-wall-time-for-cluster-time.md) | A restore takes a wall clock time for a cluster time | fixed | `ArchiverTest.TimesOfForgottenEpochsAreRefused` |
| [K952](bugs/K952-delayed-serial-read-is-invalid.md) | A delayed `SERIAL` read gets `Invalid` | fixed | `tests/regression/write_order/test_delayed_serial_read.py` |
| [K953](bugs/K953-schema-statements-exceed-java-timeout.md) | Three schema statements exceed the Java driver's default timeout | fixed in the recommended settings | `tests/integration/test_driver_tools.py::test_java_schema_change_outlasts_the_default_timeout`, `tests/integration/test_driver_tools.py::test_plain_java_schema_change_meets_the_default_timeout` |
| [K980](bugs/K980-feed-enabling-lost-in-recovery.md) | A window lacks changes after a recovery has lost the enabling of its feed | reverted with its feature | None |
| [K870](bugs/K870-pipelined-conditions-reordered-by-recreation.md) | Pipelined conditional writes change their order if the table is created again | fixed | `RowAccessTest.RowIsTheSameAfterItsTableIsCreatedAgain` |
| [K977](bugs/K977-stale-quota-verdict.md) | A node that missed the end of a storage quota calls writes invalid | reverted with its feature | None |
| [K978](bugs/K978-restored-ledger-undercounts.md) | A node with a restored disk does not count its next requests | reverted with its feature | None |
| [K979](bugs/K979-size-from-one-sample.md) | `stored_bytes` is wrong by a factor of 70 for data that compresses unevenly | reverted with its feature | None |
| [K1000](bugs/K1000-feed-orders-simultaneous-list-elements.md) | The change feed can misorder list elements of one microsecond | reverted with its feature | None |
| [K976](bugs/K976-absent-node-stalls-archive.md) | Archives and feeds stall after a recovery with an absent node (F38) | fixed | `tests/regression/backup/test_archive_after_recovery.py` |
| [K871](bugs/K871-regional-read-trusts-visible-vector.md) | A regional read accepts rows that precede an acknowledged write | fixed | `simulation_membership_seeds`, and a planted bug |
| [K1001](bugs/K1001-refused-repetition-keeps-reservation.md) | A finished batch keeps its reservation if its repetition is refused | fixed | `simulation_cql_order_seeds` |
| [K1002](bugs/K1002-restore-takes-a-later-type.md) | A restore gives a dropped table a later type of the same name | fixed | `tests/integration/test_archive.py::test_restore_reproduces_every_state`, which showed it in some runs; `KeyspaceTest.TypeDropFinishesAnAbandonedTableDropInAKeyspaceWithHistory` |
| [K1003](bugs/K1003-ttl-ends-early-after-clock-restart.md) | A TTL can end early just after the time servers restart | fixed | `ClockTest.OverlappingRestartsBesideALaggingWallClockDoNotAdvanceTheClusterTime` |
| [F1](bugs/F1-interrupted-change-is-not-enforced.md) | Nobody finishes an `ALTER` or `REVOKE` whose coordinator fails | fixed | `SchemaRaceTest.ReplicasEnforceAnInterruptedTableChange`, `SchemaRaceTest.ReplicasEnforceAnInterruptedFieldAddition`, `SchemaRaceTest.ReplicasEnforceAnInterruptedRestrictionWhileTheRoleKeepsChanging` in `tests/unit/cql/schema_race_test.cc`; the `catalog` and `roles` simulations |
| [F2](bugs/F2-repeated-batch-beats-later-write.md) | A repeated logged batch beats its connection's later write | fixed | `ConnectionOrderTest.RepeatedBatchDoesNotOutrankLaterWrite` |
| [F3](bugs/F3-read-between-tied-writes.md) | A request between two writes with equal timestamps disables their check | fixed | `tests/regression/write_order/test_connection_order.py`, `simulation_cql_timestamp_seeds` |
| [F4](bugs/F4-stamped-delete-loses-to-unstamped-insert.md) | A write with a timestamp loses to its connection's earlier write without one | fixed | `tests/regression/write_order/test_connection_order.py`, `simulation_cql_timestamp_seeds` |
| [F5](bugs/F5-update-by-index-shifts-after-expiry.md) | One update by index overwrites two elements if another expires between its attempts | fixed | `DelayedStatementTest.RepeatedUpdateByIndexSparesElementAfterExpiry`, `RepeatedUpdateByIndexSparesElementAfterOwnExpiry` and `LateUpdateByIndexIsRefusedOnlyIfExpiryShiftsIt` |
| [F6](bugs/F6-update-by-index-shifts-after-backdated-write.md) | One update by index overwrites two elements after a write USING TIMESTAMP | fixed | `DelayedStatementTest.RepeatedUpdateByIndexSparesElementAfterBackdatedPrepend`, `BackdatedDeletionTest` |
| [F7](bugs/F7-delayed-attempt-gets-later-default-ttl.md) | An acknowledged row expires, because a delayed attempt gets a later default TTL | fixed | `DelayedStatementTest.RepeatedWriteDoesNotGetLaterDefaultTtl` |
| [F8](bugs/F8-conditional-write-undoes-list-removal.md) | A delayed conditional write undoes a later removal from a list | fixed | `DelayedStatementTest.ConditionalWriteDoesNotUndoLaterRemoval`, `ConditionalAssignmentDoesNotUndoLaterDeletionByIndex` |
| [F9](bugs/F9-paused-node-dates-unstamped-write-late.md) | A write without a timestamp is dated by a later request's arrival | fixed | `tests/regression/write_order/test_connection_order.py`, `ConnectionOrderTest.OnlyUnstampedRequestHasUncertainArrival` |
| [F10](bugs/F10-evicted-replica-votes-again.md) | An evicted replica votes again, and returns deleted rows | fixed | `EvictionCoversUnannouncedMove` in `tests/simulation/absent_replica_test.cc`; the simulation `eviction` |
| [F11](bugs/F11-evicted-replica-deletes-last-intact-copy.md) | A returning evicted replica deletes the last intact copy of rows | fixed | `DamagedPeersTest` in `tests/simulation/absent_replica_test.cc`; the simulation `eviction` |
| [F12](bugs/F12-schema-listing-omits-tables.md) | `system_schema` omits tables without an error | fixed | `CatalogReaderTest.PagesListEveryTableInAnyOrderOfTheCatalogsReplies` |
| [F13](bugs/F13-refutation-misses-lower-write.md) | A conditional list edit is refuted by a state that no serial order has | fixed | `DelayedStatementTest.RefutationOfListEditSeesLowerWrite`, `RefutationOfOvertakenWriteSeesLowerWrite` |
| [F14](bugs/F14-concurrent-unnamed-index-is-lost.md) | An acknowledged `CREATE INDEX IF NOT EXISTS` creates nothing | fixed | `SchemaRaceTest.ConcurrentUnnamedIndexesAreAllCreated` in `tests/unit/cql/schema_race_test.cc` |
| [F15](bugs/F15-type-drop-undoes-addition.md) | An interrupted `DROP TYPE` undoes a later `ALTER TYPE ADD` | fixed | `SchemaRaceTest.InterruptedTypeDropDoesNotUndoALaterAddition`, `SchemaRaceTest.InterruptedDropOfAUsedTypeDoesNotPreventAnAddition` in `tests/unit/cql/schema_race_test.cc` |
| [F16](bugs/F16-drop-misses-table-without-votes.md) | After a rebuild beside damaged Paxos state, `DROP KEYSPACE` leaves a table | fixed | `tests/unit/catalog/lost_votes_test.cc`; the simulation `lost_votes` |
| [F17](bugs/F17-drop-misses-table-after-recovery.md) | After `recover`, `DROP KEYSPACE` leaves a table | fixed | `tests/unit/catalog/lost_votes_test.cc` |
| [F18](bugs/F18-python-speculation-corrupts-pages.md) | With the recommended Python settings, a paged SELECT omits and repeats pages | fixed in the recommended settings | `tests/integration/test_recommended_settings.py::test_slow_pages_return_each_row_once`, `tests/integration/test_speculative_paging.py` |
| [F19](bugs/F19-node-speculation-repeats-rows.md) | With the recommended Node.js settings, eachRow and stream repeat rows | fixed in the recommended settings | `tests/integration/test_recommended_settings.py::test_slow_pages_return_each_row_once`, `tests/integration/test_speculative_paging.py` |
| [F20](bugs/F20-gocql-retries-every-statement.md) | The recommended gocql settings execute statements twice that are not idempotent | fixed | `tests/integration/test_recommended_settings.py::test_killed_node_repeats_only_idempotent_statements` |
| [F21](bugs/F21-gocql-fails-over-to-other-regions.md) | With the recommended gocql settings, a client misses its own writes while its region has no node | fixed | `tests/integration/test_recommended_settings.py::test_no_other_region_serves_a_client` |
| [F22](bugs/F22-own-grant-undoes-revocation.md) | A role's own `GRANT` undoes an acknowledged `REVOKE` | fixed | `SchemaRaceTest.OwnGrantDoesNotUndoARevocation`, `SchemaRaceTest.MutualGrantsDoNotUndoBothRevocations`, `SchemaRaceTest.DemotedSuperuserDoesNotKeepAGrantToItself` in `tests/unit/cql/schema_race_test.cc` |
| [F23](bugs/F23-role-prevents-its-removal.md) | A role can prevent its own removal | partly fixed | `RoleCannotPreventItsRestriction` and `RoleCannotPreventItsSlowRestriction` in `tests/unit/cql/schema_race_test.cc` |
| [F24](bugs/F24-grant-outlives-keyspace.md) | A grant outlives its keyspace | fixed | `SchemaRaceTest.GrantEndsWithItsKeyspace` in `tests/unit/cql/schema_race_test.cc` |
| [F25](bugs/F25-dropped-role-locks-out-successor.md) | A dropped role's connections lock out a new role of its name | fixed | `tests/integration/test_tenant_isolation.py::test_connections_of_dropped_role_do_not_count_for_its_successor` |
| [F26](bugs/F26-failed-logins-delay-other-hosts.md) | One host's failed logins delay the logins of other hosts | fixed | `PasswordServiceTest.*` |
| [F27](bugs/F27-restore-into-mixed-cluster.md) | A restore into a mixed cluster breaks counter tables | fixed | `tests/upgrade/test_backup_releases.py::test_backup_of_finalized_cluster_needs_a_finalized_target`, `ArchiverTest.LabelAndManifestNameTheClusterFormat`, |
| [F28](bugs/F28-restore-at-ignores-wall-offset.md) | `restore --at` restores another instant after a step of the wall clocks | partly fixed | `WallClockStepTest`, `ArchiverTest.TimesOfForgottenEpochsAreRefused`, `ShardReportTest.TimesAreWallClockTimes`; `ArchiverTest.TimeWithoutArchivedWallOffsetIsExactOrRefused` has the expected failure |
| [F29](bugs/F29-imported-cells-beat-small-timestamps.md) | Imported cells beat writes with small `USING TIMESTAMP` values | partly fixed | `tests/regression/imports/test_import_beside_small_timestamps.py` |
| [F30](bugs/F30-previous-command-drops-schema-fields.md) | The previous release's commands drop schema fields | fixed | `tests/upgrade/test_backup_releases.py::test_finalized_cluster_refuses_the_previous_commands`, `RequestFormatTest` |
| [F31](bugs/F31-backup-completes-unfinished-restore.md) | A backup holds a half-restored keyspace as complete | fixed | `tests/regression/backup/test_backup_during_restore.py` |
| [F32](bugs/F32-retention-change-discards-history.md) | A change of the retention discards the history since the last round | fixed | `ArchiverTest.AnotherRetentionContinuesTheSeries`, `RetentionEndTest`, `ArchiverTest.DropWithoutNoticeAfterTheHistoryHasEndedIsAGap` |
| [F33](bugs/F33-restore-at-misorders-list-appends.md) | After `restore --at` into a cluster whose time is behind, appends are misordered | fixed | `ArchiverTest.BlocksHaveTheTimeOfTheRestore`, `ShardViewTest.BlockIsNotOlderThanItsCells` |
| [F34](bugs/F34-restore-at-mixes-schemas.md) | `restore --at` combines contradicting schemas of different times | fixed | `ArchiveSchemaTest.OmitsTheDefinitionsThatReuseANameAfterTheTime` |
| [F39](bugs/F39-truncations-stop-archiver.md) | One tenant's truncations end the archiver of all tenants | fixed | `TruncationArchiveTest` and `NeighborFailureTest` in `tests/unit/cli/archiver_test.cc` |
| [F40](bugs/F40-archiver-stalls-after-replacements.md) | The archiver stalls once the nodes that it knew are replaced | fixed | `tests/regression/backup/test_archive_beside_changes.py::test_archiver_follows_the_replacement_of_every_node` |
| [F41](bugs/F41-repeated-restore-fails-after-alter.md) | An interrupted `restore --at` cannot be repeated after `ALTER TABLE ADD` | fixed | `tests/regression/backup/test_archive_beside_changes.py::test_interrupted_restore_is_repeated_after_new_columns` |
| [F42](bugs/F42-logged-batches-fail-mixed-backups.md) | Logged batches through an upgraded node make every backup of a mixed cluster fail | obsolete | None |
| [F43](bugs/F43-clock-step-refuses-writes-in-format-4.md) | In format 4, a step of the time servers' clocks makes upgraded nodes refuse all writes | obsolete | None |
| [F44](bugs/F44-stop-permitted-beside-slow-replica.md) | `--can-stop` permits a stop beside a replica that is too slow to commit | fixed | `ClusterStatusTest.NodeCannotStopBesideSlowDisk`, `ClusterStatusTest.SlowLinkMakesTheThirdNodeIndispensable`, `tests/regression/membership/test_refused_member_changes.py` |
| [F45](bugs/F45-voided-entry-freezes-evicted-copy.md) | One unacknowledged write of an evicted node makes `recover` refuse | fixed | `VoidedEntryDoesNotFreezeEvictedCopy` in `tests/simulation/absent_replica_test.cc`; the simulation `eviction` |
| [F46](bugs/F46-orphaned-stores-exceed-request-limit.md) | `recover --drop-orphaned-stores` fails for 80 tables | fixed | `tests/regression/recovery/test_stores_of_lost_descriptors.py::test_many_orphaned_stores_are_dropped` |
| [F47](bugs/F47-new-node-is-invisible-during-registration.md) | Without a quorum, `recover` does not see a new node, which also ignores SIGTERM | fixed | `tests/regression/membership/test_registration_without_quorum.py::test_new_node_answers_and_stops_while_its_registration_waits` |
| [F48](bugs/F48-init-names-disks-that-never-exist.md) | A new cluster never serves if two founders could not open their directories at `init` | fixed | `test_init_founds_nothing_until_every_member_has_its_own_directory` and `test_cluster_serves_if_founders_crash_before_they_open_their_directories` in `tests/integration/test_init.py` |
| [F49](bugs/F49-inspect-passes-refused-directory.md) | `inspect` passes a directory that `serve` refuses | fixed | `StartupPlanTest.OfflineCheckRefusesRemovedNode`, `StartupPlanTest.OfflineCheckRefusesOldFormatWithoutRecord`, `tests/regression/membership/test_refused_member_changes.py` |
| [F50](bugs/F50-live-region-is-renamed.md) | `region rename` renames a region that is serving | fixed | `tests/regression/membership/test_refused_member_changes.py` |
| [F64](bugs/F64-stalled-node-refuses-schema-agreement.md) | A stalled node refuses the schema agreement query, and a burst of drops stalls it | fixed | `SessionTest.TopologyQueryIsAnsweredAfterAStall`, `RoleChangeTest.TopologyQueryOutlastsTheAgeLimitOfItsQueue`, `DrainTest.BurstOfDropsRunsFewSurveysAtOnce` |
| [F67](bugs/F67-abandoned-reservation-fails-list-edits.md) | After a short pause, list edits of uncontended rows fail for many seconds | fixed | `DelayedStatementTest.ReservationOfPausedCoordinatorFailsNoLaterStatement`, `BarrierTest.WriteIsRefusedAfterLeaseOfItsReservation` |
| [F68](bugs/F68-retry-conflicts-with-own-assignment.md) | The retry of a write that assigns a collection conflicts with its own first attempt | fixed | `DelayedStatementTest.RepeatedAssignmentOfCollectionSucceeds`, `OtherAssignmentWithEqualTimestampIsRefused` |
| [F71](bugs/F71-python-later-page-blocks.md) | A paused node blocks and then fails the later pages of a Python read | fixed | `tests/integration/test_recommended_settings.py::test_paused_node_fails_no_page_and_no_write` |
| [F72](bugs/F72-python-refused-attempt-fails-call.md) | A refused speculative attempt fails a Python call whose first attempt is running | fixed | `tests/integration/test_recommended_settings.py::test_failed_speculative_attempt_fails_no_call` |
| [F73](bugs/F73-idle-python-session-fails-after-roll.md) | An idle Python session fails its first requests after a quick rolling restart | fixed | `tests/integration/test_recommended_settings.py::test_idle_python_session_replaces_closed_connections` |
| [F74](bugs/F74-java-prepare-returns-stale-statement.md) | In Java, preparing again returns the stale statement | fixed | `tests/integration/test_recommended_settings.py::test_java_client_prepares_again_for_new_types` |
| [F75](bugs/F75-type-change-invalidates-index.md) | `ALTER TYPE ADD` leaves an index that `CREATE INDEX` refuses | fixed | `SchemaRaceTest.IndexAndDurationFieldExcludeEachOther` in `tests/unit/cql/schema_race_test.cc` |
| [F76](bugs/F76-conditional-ttl-counts-from-decision.md) | The TTL of a conditional write counts from its decision | fixed | `DelayedStatementTest.TtlOfConditionalWriteCountsFromTimestamp`, `ConditionalWriteThatOutlastsItsTtlDeletesCell` |
| [L3](bugs/L3-writes-before-the-first-epoch.md) | A new cluster can misorder one client's writes through two nodes | fixed | `tests/regression/write_order/test_timestamp_epochs.py::test_new_cluster_accepts_clients_only_after_its_first_epoch` |
| [L12](bugs/L12-archive-lacks-keyspace-or-lost-writes.md) | An archive lacks a short-lived keyspace, or writes after an accepted loss | fixed | `ArchiverTest.KeyspaceThatLivesBetweenTwoRoundsIsArchived`, `ArchiverTest.AcceptedLossIsAGap`, |
| [L15](bugs/L15-refutation-shows-writes-out-of-order.md) | The values of a refutation can show one concurrent write without an earlier one | open | `DelayedStatementTest.RefutationShowsConcurrentWritesInOrder`, an expected failure |
| [L35](bugs/L35-roll-trusts-refused-connection.md) | `upgrade roll` takes a firewall's rejection for proof that a node has stopped | partly fixed | `tests/regression/upgrade/test_roll_safety.py::test_roll_does_not_restart_serving_nodes_whose_admin_ports_are_rejected` |
| [K1100](bugs/K1100-index-name-on-two-tables.md) | Concurrent `CREATE INDEX` statements give one name to two tables | fixed | `SchemaRaceTest.ConcurrentIndexesOfSeveralTablesGetOneNameOnce`, `SchemaRaceTest.InterruptedIndexCreationDoesNotKeepTheName` in `tests/unit/cql/schema_race_test.cc` |
| [K1101](bugs/K1101-ended-grants-accumulate.md) | The grants on dropped keyspaces fill a role | fixed | `SchemaRaceTest.EndedGrantsDoNotAccumulate` in `tests/unit/cql/schema_race_test.cc` |
| [K1102](bugs/K1102-batch-checked-against-old-plan.md) | A batch's kind is checked against a dropped table | fixed | `BatchReplanningTest.KindOfBatchMustFitTheRecreatedTable` in `tests/unit/cql/batch_replanning_test.cc` |
| [K1103](bugs/K1103-write-overtakes-end-of-backfill.md) | A pipelined write overtakes the end of the backfill mode | fixed | `RequestSequencerTest.ExecutionWaitsExactlyForConflictingStatements` in `tests/unit/cql/request_sequencer_test.cc` |
| [K1120](bugs/K1120-mixed-conditional-writes-are-reordered.md) | Pipelined conditional writes with and without a timestamp are reordered | fixed | `simulation_cql_timestamp_seeds` |
| [K1121](bugs/K1121-lower-lead-reorders-unstamped-writes.md) | A lower version lead reorders writes without timestamps | fixed | `RequestStartTest.RequestWithoutTimestampFollowsTheRampOfALowerLead` |
| [K1122](bugs/K1122-attempts-with-equal-timestamps-alternate.md) | Late attempts of two calls with one timestamp can alternate | fixed | `tests/regression/write_order/test_connection_order.py::test_late_attempt_does_not_undo_late_write_with_its_timestamp` |
| [K1123](bugs/K1123-explicit-timestamp-loses-to-own-write.md) | A lagging client's `USING TIMESTAMP` loses to its own acknowledged write | fixed | `tests/regression/write_order/test_connection_order.py::test_explicit_timestamp_after_acknowledgement_wins_with_lagging_clock` |
| [K1140](bugs/K1140-updates-by-index-commute-across-expiry.md) | An update by index misses a lower one that changes an expiry | fixed | `DelayedStatementTest.UpdateByIndexSeesLowerOneThatRemovesExpiry` |
| [K1141](bugs/K1141-rows-of-arrival-miss-lower-write.md) | An overtaken conditional write is refuted by rows that lack a lower write | partly fixed | `DelayedStatementTest.RowsOfArrivalDoNotRefuteWithoutLowerValue`, `RowsOfArrivalDoNotRefuteWithoutLowerDeletion`; `RowsOfArrivalDoNotRefuteWithoutOverwrittenLowerWrite` is an expected failure |
| [K1142](bugs/K1142-append-passes-barrier-with-tied-edit.md) | A delayed append with the timestamp of a removal undoes a later removal | fixed | `DelayedStatementTest.AppendWithTimestampOfRemovalDoesNotUndoLaterRemoval` |
| [K1143](bugs/K1143-refused-statement-has-batch-write-type.md) | A statement that is refused before it is sent has the write type UNLOGGED_BATCH | fixed | `DelayedStatementTest.RefusedListEditHasWriteTypeSimple` |
| [K1160](bugs/K1160-recovery-keeps-evicted-copy-behind-claim.md) | `recover` keeps an evicted copy as current | fixed | `RecoveryKeepsNoEvictedCopyBehindClaimOfMove` in `tests/simulation/absent_replica_test.cc`; the simulation `eviction` |
| [K1161](bugs/K1161-published-revision-is-decided-again.md) | A published revision is decided again after its votes are lost | fixed | `LaggingProposerDoesNotDecidePublishedRevisionAgain` in `tests/unit/catalog/lost_votes_test.cc` |
| [K1162](bugs/K1162-scrub-copies-from-evicted-replica.md) | The scrub copies from a replica that has not learned of its eviction | fixed | `DoesNotCopyFromReplicaThatIsUnawareOfItsEviction` in `tests/unit/cluster/scrub_test.cc` |
| [K1163](bugs/K1163-short-read-taken-for-end-of-file.md) | A short read is taken for the end of the file | fixed | `test_short_read_before_transient_error_is_not_taken_for_damage` in `tests/fault/test_small_files.py` |
| [K1164](bugs/K1164-returning-copies-vote-together.md) | Two returning copies vote with each other | fixed | `WaitsForReachableSurvivor` in `tests/simulation/returning_node_test.cc` |
| [K1165](bugs/K1165-returning-copies-beside-silent-survivor.md) | Two returning copies form their old quorum while the survivor is silent | open | `DoesNotVoteWhileSurvivorIsCutOff` in `tests/simulation/returning_node_test.cc`, expected to fail |
| [K1166](bugs/K1166-recovered-image-restarts-as-old-disk.md) | A recovered image restarts as an old disk when it receives another shard | open | `ReceivesReplicaOfShardThatWasNeverRecovered` in `tests/simulation/returning_node_test.cc`, expected to fail |
| [K1167](bugs/K1167-verify-ignores-index-entries.md) | `verify` passes a replica that lacks an index entry | open | `DigestShowsMissingEntry` in `tests/unit/storage/secondary_index_test.cc`, expected to fail |
| [K1168](bugs/K1168-rebuild-retries-damaged-source.md) | A rebuild asks its damaged source again and again | fixed | `RebuildTurnsToIntactSource` in `tests/simulation/absent_replica_test.cc` |
| [K1180](bugs/K1180-archiver-follows-another-cluster.md) | A running archiver follows another cluster at the same addresses | fixed | `ArchiverTest.AnotherClusterAtTheSameAddressesIsRefused` |
| [K1181](bugs/K1181-restore-omits-just-acknowledged-write.md) | `restore --at` omits a write that was acknowledged just before the time | fixed | `ArchiverTest.TimeSeparatesAcknowledgedFromLaterWritesDespiteDrift` |
| [K1200](bugs/K1200-schema-events-lost-in-partition.md) | After a partition of over 60 s, the drivers of the region never learn of its schema changes | fixed | `IsolatedWatcherTest` in `tests/unit/catalog/cache_test.cc` |
| [K1201](bugs/K1201-schema-events-lost-in-suspension.md) | A tenant's driver never learns of the schema changes of a suspension | fixed | `RoleChangeTest.EventConnectionCloses*` in `tests/unit/cql/role_change_test.cc` |
| [K1202](bugs/K1202-json-refuses-large-numbers.md) | JSON input refuses a varint or decimal above 1.8e308 | fixed | `ValueTest.JsonNumbersMayExceedTheRangeOfADouble` |
| [K1220](bugs/K1220-cut-off-region-during-keyspace-drop.md) | A region that is cut off during `DROP KEYSPACE` serves no local read of it | fixed | `RoundTripTest.RegionThatIsCutOffDuringKeyspaceDropLoadsItsTablesForReads` |
| [K1221](bugs/K1221-dropped-table-counts-for-quota.md) | `CREATE TABLE` exceeds the quota after an acknowledged `DROP TABLE` | fixed | `RoundTripTest.DroppedTableDoesNotCountOnLaggingProposer` |
| [K1222](bugs/K1222-default-ttl-change-fails-writes.md) | A change of the default TTL fails the writes in flight | fixed | `RoundTripTest.NewDefaultTtlLetsTheWritesInFlightCommit` |
| [K1223](bugs/K1223-regional-read-misses-write-of-previous-release.md) | In a mixed cluster, `LOCAL_QUORUM` misses a write that its region acknowledged through release 0.6 | fixed | `FailoverTest.RegionalProbesStartOnceThePublicationsOfThePreviousReleaseHaveExpired` |
| [K1224](bugs/K1224-releases-drop-late-write-checks.md) | The releases drop each other's late write checks and surveys | fixed | `tests/regression/upgrade/test_late_writes_beside_old_release.py` |
| [K1225](bugs/K1225-stale-profile-crashes-compiler.md) | A stale optimization profile crashes the compiler | fixed | Every build, since the committed profile is older than the source |
| [K1226](bugs/K1226-full-disk-misses-finalization.md) | A node with a full disk that misses a finalization serves no strong read | fixed | `tests/regression/upgrade/test_finalization_beside_full_disk.py` |
| [K1227](bugs/K1227-backdating-misleads-previous-release.md) | In a mixed cluster, a tenant's delayed change of password undoes a later one | fixed | `SchemaRaceTest.StatementOfATenantRecordsItsTrueStartBeforeFinalization` |
| [K1228](bugs/K1228-superuser-grants-starve-roles.md) | Superusers' grants to a role starve its own statements | fixed | `SchemaRaceTest.GrantsOfSuperusersDoNotStarveAChangeOfPassword` |
| [K1229](bugs/K1229-resumed-drop-undoes-creation.md) | A paused `DROP` undoes the creation that cancelled its block | fixed | `SchemaRaceTest.DropWhoseBlockWasCancelledDoesNotUndoALaterCreation` |
| [K1230](bugs/K1230-explicit-timestamp-loses-to-pending-write.md) | An explicit timestamp loses to an unacknowledged ordinary write of the same clock | open | `tests/regression/write_order/test_explicit_timestamp_lead.py` |
| [K1231](bugs/K1231-mixed-batch-loses-explicit-write.md) | In a batch, an ordinary statement beats one with a later explicit timestamp | fixed by a refusal | `tests/regression/write_order/test_explicit_timestamp_lead.py` |
| [K1232](bugs/K1232-refuted-batch-loses-key-scale.md) | A refuted batch returns a decimal key without its scale | fixed | `tests/regression/cql/test_decimal_results.py` |
| [K1233](bugs/K1233-wiped-node-waits-during-token-rotation.md) | A wiped node does not rejoin during a token rotation | fixed | `tests/integration/test_credential_rotation.py` |
| [K1234](bugs/K1234-reload-keeps-ca-path.md) | After SIGHUP, some calls read the previous `ca_file` | fixed | `tests/integration/test_credential_rotation.py` |
| [K1235](bugs/K1235-refused-role-option-is-logged.md) | The log holds the value of a refused role option | fixed | `tests/integration/test_credential_rotation.py` |
| [K1236](bugs/K1236-node-settings-have-two-generators.md) | The manual's Node.js code has two timestamp generators | fixed | `tests/integration/test_recommended_settings.py` |
| [K1237](bugs/K1237-closure-leaves-lazy-drivers-stale.md) | gocql and Node.js keep their metadata after the closure of an event connection | fixed | `ClosedEventConnectionGetsAnEventForEachKeyspace` and `GapNamesEveryKeyspaceToARoleOnAllKeyspaces` in `tests/unit/cql/role_change_test.cc` |
| [K1238](bugs/K1238-paused-node-blocks-prepare.md) | Beside a paused node, the first use of a statement fails or blocks | fixed in the recommended settings, except for one round trip in Node.js | `tests/integration/test_recommended_settings.py::test_new_statements_complete_beside_paused_node` |
| [K1239](bugs/K1239-drop-burst-cancelled-beside-paused-node.md) | Beside a paused node, a burst of drops is partly cancelled | fixed | `DrainTest.BurstOfDropsSucceedsBesideASilentReplica` |
| [K1240](bugs/K1240-repeated-creation-postpones-type-change.md) | A repeated `CREATE KEYSPACE IF NOT EXISTS` postpones an interrupted change of a type | fixed | `SchemaRaceTest.RepeatedCreationDoesNotPostponeAnInterruptedTypeChange` |
| [K1250](bugs/K1250-accepted-loss-restores-system-records.md) | `repair --accept-loss` restores system records of an evicted copy | fixed | `EvictedCopySuppliesNoSystemRecords` in `tests/simulation/absent_replica_test.cc` |
| [K1251](bugs/K1251-accepted-loss-restores-dropped-store.md) | `repair --accept-loss` restores rows of a dropped table | partly fixed | `EvictedCopySuppliesNoRowsOfDroppedStore` in `tests/simulation/absent_replica_test.cc`, `DamagedPeersTest.AcceptedLossRemovesUncoveredRowsOfDroppedStore` |
| [K1252](bugs/K1252-evicted-source-outranks-eviction-on-old-peers.md) | An upgraded evicted replica votes again beside two peers of release 0.6 | fixed | `EvictedSourceNeverAnnouncesHolderThatOutranksEviction` in `tests/simulation/absent_replica_test.cc` |
| [K1253](bugs/K1253-integrity-checks-wait-for-next-status.md) | The rebuild of an old disk waits many status intervals for integrity checks | fixed | `OutdatedCopiesOfManyShardsAreDeletedWithoutDelay` in `tests/simulation/absent_replica_test.cc` |
| [K1270](bugs/K1270-retry-of-refused-write-is-lost.md) | The retry of a write that was refused for its connection's order is acknowledged and lost | fixed | `tests/regression/write_order/test_connection_order.py::test_retry_of_refused_write_is_not_lost`, and `test_retry_of_delete_does_not_undo_tied_insert` |
| [K1271](bugs/K1271-attempt-takes-rank-of-other-partition.md) | A late attempt takes the rank of another partition's write, and undoes a tied write | fixed | `tests/regression/write_order/test_connection_order.py::test_attempt_with_rank_of_other_partition_does_not_undo_tied_write` |
| [K1272](bugs/K1272-tied-delete-refuses-other-partitions.md) | A DELETE among many writes of one timestamp makes those of other partitions fail | fixed up to 16,384 partitions | `ConnectionOrderTest.EvictedDeleteRefusesOnlyWritesOfItsPartition` |
| [K1273](bugs/K1273-overlapping-attempt-undoes-tied-write.md) | An overlapping attempt on another connection can undo a write with its timestamp | partly fixed | `tests/regression/write_order/test_connection_order.py::test_overlapping_attempt_does_not_undo_write_with_its_timestamp`; `DelayedStatementTest.OverlappingAttemptsDoNotUndoThirdWriteWithTheirTimestamp` is an expected failure |
| [K1241](bugs/K1241-busy-admin-port-logs-further-lines.md) | The error for a busy admin port can follow other log lines | fixed | `tests/integration/test_node_process.py::test_startup_errors_take_one_line` |
| [K1274](bugs/K1274-new-connection-counts-as-closed-one.md) | An attempt on a new connection undoes an acknowledged write with its timestamp | fixed | `tests/regression/write_order/test_connection_order.py::test_new_connection_does_not_count_as_a_closed_one` |
| [K1275](bugs/K1275-refused-batches-retain-memory.md) | Timed-out writes of many partitions retain memory | fixed | `ConnectionOrderTest.RetainedWriteKeepsOnePositionForItsEvictedPartitions` |
| [K1276](bugs/K1276-retry-loses-to-timed-out-delete.md) | The retry of a refused write loses to a timed-out `DELETE` with its timestamp | fixed | `DelayedStatementTest.RetryOfRefusedWriteDoesNotLoseToTimedOutDelete` |
| [K1277](bugs/K1277-late-tied-writes-are-refused.md) | Late writes with equal timestamps are refused more often than necessary | partly fixed | `tests/regression/write_order/test_write_order.py::test_late_delete_beats_insert_with_the_same_timestamp`; `DelayedStatementTest.LateWritesOfTwoClientsWithOneTimestampSucceed` is an expected failure |
| [K1290](bugs/K1290-rebuild-waits-for-damaged-source.md) | A rebuild waits 15 s for its damaged source | fixed | `RebuildTurnsToIntactSource` in `tests/simulation/absent_replica_test.cc` |
| [K1300](bugs/K1300-version-precedes-sending.md) | A write without a timestamp is dated before its sending | fixed | `tests/regression/write_order/test_uncertain_arrival.py` |
| [K1301](bugs/K1301-first-unstamped-burst-is-refused.md) | An idle node refuses a connection's first pipelined write without a timestamp | fixed | None: the length of a sleep cannot be tested without timing. |
| [K1302](bugs/K1302-closing-redates-unstamped-write.md) | A write without a timestamp is dated by the closing of its connection | fixed | `tests/regression/write_order/test_uncertain_arrival.py` |
| [K1303](bugs/K1303-conditional-append-undoes-conditional-removal.md) | A delayed conditional append undoes a later conditional removal | fixed | `DelayedStatementTest.ConditionalWriteDoesNotUndoLaterConditionalRemoval` |
| [K1304](bugs/K1304-attempt-during-alteration-gets-new-ttl.md) | A delayed attempt of a write that overlapped `ALTER TABLE` gets the new default TTL | partly fixed | `DelayedStatementTest.WriteDuringAlterationKeepsItsFirstDefaultTtl`, `WriteConflictTest.LowerAttemptWithAnotherTtlConflicts`; `DelayedStatementTest.AttemptOfIsolatedNodeKeepsAcknowledgedDefaultTtl` is an expected failure |
| [K1305](bugs/K1305-pipelined-index-updates-near-expiry.md) | Of pipelined updates by index near an expiry, only the last succeeds | fixed | `DelayedStatementTest.PipelinedUpdatesByIndexNearExpirySucceed` |
| [K1320](bugs/K1320-drop-during-round-hides-expired-history.md) | A `DROP KEYSPACE` during a round hides expired history | fixed | `ArchiverTest.DropDuringARoundDoesNotHideExpiredHistory` |
| [K1321](bugs/K1321-oldest-wall-offset-covers-earlier-times.md) | `restore --at` applies the oldest remembered wall offset to all earlier times | partly fixed | `ArchiverTest.TimeBeforeTheOldestRememberedEpochIsAmbiguous`; `ArchiverTest.TimeBetweenForgottenStepsIsExactOrRefused` has the expected failure |
| [K1322](bugs/K1322-import-cannot-repair-cells-of-previous-release.md) | `import copy` cannot finish a backfill table that release 0.6 began | fixed | `tests/upgrade/test_import_releases.py` |
| [K1323](bugs/K1323-first-archive-reports-gap-of-earlier-drop.md) | The first `archive --once` fails for a keyspace that was dropped before it | fixed | `ExpiredDropTest` |
| [K1324](bugs/K1324-restore-shifts-ttls-by-wall-offset.md) | A restore shortens TTLs by the difference of two clusters' wall offsets | partly fixed | `tests/regression/backup/test_restore_across_wall_offsets.py` |
| [K1325](bugs/K1325-accepted-loss-before-first-round.md) | `repair --accept-loss` before a keyspace's first round leaves no gap | partly fixed | `ArchiverTest.AcceptedLossBeforeTheFirstRoundIsAGap`, `RecoveryGapTest`, `tests/regression/backup/test_archive_after_recovery.py`; `ArchiverTest.UndatedRecoveryBeforeTheFirstRoundIsAGap` is expected to fail |
| [K1326](bugs/K1326-retention-change-before-first-round.md) | A raised retention discards the restore points of a keyspace without a round | partly fixed | `EarlyRetentionChangeTest`, `KeyspaceTest.FirstHistoryChangeRecordsTheInitialRetention`; `ArchiverTest.SeriesStartsAtTheCreationAfterUnrecordedRetentionChange` has the expected failure |
| [K1327](bugs/K1327-restore-has-table-created-just-after-time.md) | `restore --at` has an empty table whose `CREATE` started just after the time | partly fixed | `ArchiverTest.TableCreatedJustAfterTheTimeIsAbsent`; `ArchiverTest.TableWithALaggingClockReadingIsAbsentBeforeItsCreation` is expected to fail |
| [K1306](bugs/K1306-unstamped-append-passes-barrier.md) | A list write without a timestamp that waited in a paused node undoes a later removal | fixed, except for K1466 | `tests/regression/write_order/test_uncertain_arrival.py`, `UncertainArrivalTest.ListWriteDoesNotUndoLaterRemoval` |
| [K1307](bugs/K1307-uncertain-writes-miss-each-other.md) | Two writes without timestamps that waited in one paused node can change their order | fixed | `tests/regression/write_order/test_uncertain_arrival.py`, `UncertainArrivalTest.WriteDoesNotUndoLaterOneOfAnotherPausedNode`, `UncertainArrivalTest.WriteDoesNotUndoLaterOneThatAwaitsSync` |
| [K1308](bugs/K1308-own-write-refuses-unstamped-successor.md) | After a stall, a list edit without a timestamp is refused because of its own connection | fixed | `UncertainArrivalTest.EditByIndexFollowsAssignmentOfItsConnection` |
| [K1460](bugs/K1460-origin-without-claim-accepts-delayed-write.md) | A delayed write loses to an earlier one without a timestamp at an origin that lacks its claim | fixed | `UncertainArrivalTest.WriteDoesNotUndoStampedOneAtOriginThatLacksItsClaim`, `UncertainArrivalTest.ConditionalWriteDoesNotUndoLaterStampedOne`, `ClaimTableTest.EvictedClaimRefusesOnlyLowerWritesOfItsRow` |
| [K1440](bugs/K1440-heal-replaces-time-servers.md) | The heal of a partition replaces working time servers | fixed | `tests/simulation/time_server_test.cc` |
| [K1441](bugs/K1441-handshakes-delay-clock.md) | Incoming TLS handshakes delay the clock | fixed | `tests/unit/net/peer_network_test.cc` |
| [K1410](bugs/K1410-stop-of-one-round-trip-behind-slow-write.md) | A stop of the hardware clock for about one round trip can misorder a slow write | fixed | `TimelyWriteTest.PollsRevealStopOfOneRoundTripBehindSlowWrites` |
| [K1470](bugs/K1470-python-discards-granted-table.md) | After a `GRANT`, the Python driver discards a table of the keyspace | fixed | `tests/regression/cql/test_schema_listings.py::test_driver_learns_of_objects_that_precede_the_grant` |
| [K1480](bugs/K1480-repeated-condition-follows-its-successor.md) | A refuted conditional write is evaluated again after a later one of its connection | fixed | `PendingWritesTest.FencedWriteIsNotReturnedIfItsRefutationMayPrecedeASuccessor` |
| [K1481](bugs/K1481-index-beside-tied-prepend.md) | Two attempts of an update by index change different elements beside a prepend with their timestamp | fixed, except for K1273 | `DelayedStatementTest.UpdateByIndexDoesNotIgnorePrependWithItsTimestampOnAnotherNode` |
| [K1400](bugs/K1400-backdated-batch-counts-as-successor.md) | A batch with a backdated deletion counts as the successor of a late delete | fixed | `SuccessorWatchesTest.BatchWithABackdatedDeletionIsNoSuccessor` |
| [K1401](bugs/K1401-watches-saturate-replicas.md) | Watches of large late writes saturate both remaining replicas | fixed | `SuccessorWatchesTest.LargeWatchEndsAfterAFewPartialOverwrites` |
| [K1450](bugs/K1450-expired-retry-is-searched.md) | A retry waits for its search past its deadline, and is then searched | fixed | `SearchQueueTest.RetriesExpireBehindTheFirstAttemptsOfTheirTable` |
| [K1451](bugs/K1451-refused-retries-prolong-shedding.md) | Refused retries prolong the shedding of first attempts | fixed | `RetriesAfterOverloadTest.RefusedRetriesDoNotProlongTheShedding` |
| [K1452](bugs/K1452-refused-retries-sustain-overload.md) | The refusals of retries sustain an overload | fixed | `RetryThrottleTest` |
| [K1471](bugs/K1471-resend-after-unprepared-reorders-writes.md) | The resend after `Unprepared` reorders pipelined writes | fixed in the recommended settings | `tests/integration/test_recommended_settings.py::test_resend_after_unprepared_keeps_call_order` |
| [K1472](bugs/K1472-python-batch-loses-prepared-text.md) | A Python batch fails if its prepared statement was collected | fixed in the recommended settings | `tests/integration/test_recommended_settings.py::test_python_batch_outlives_its_prepared_statements` |
| [K1473](bugs/K1473-node-probes-paused-node-for-each-text.md) | Node.js probes a paused node for each new text of a batch | fixed in the recommended settings | `tests/integration/test_recommended_settings.py::test_node_batch_of_new_texts_completes_beside_paused_node` |
| [K1490](bugs/K1490-speculative-attempt-blocks-connection.md) | Writes wait for 0.7 s when a region's time servers are silent | fixed | `SilentTimeServersTest.SpeculativeAttemptsDelayNoVersion` |
| [K1491](bugs/K1491-ramp-refuses-early-timestamp.md) | A timestamp less than 1 s ahead is refused while the version lead falls | fixed | `RequestStartTest.RampDoesNotReduceTheMaxTimestampLead` |
| [K1492](bugs/K1492-handshake-widens-relayed-bounds.md) | A change of the time servers widens the bounds of up to 18 nodes | fixed | `ClockTest.SlowDirectPollsDuringAChangeDoNotWidenRelayedBounds` |
| [K1461](bugs/K1461-conditional-append-undoes-conditional-removal.md) | A conditional append without a timestamp undoes a later conditional removal | fixed | `UncertainArrivalTest.ConditionalAppendDoesNotUndoLaterConditionalRemoval` |
| [K1462](bugs/K1462-claims-are-compared-pairwise.md) | A bulk load of one partition collapses after a pause | fixed | `ClaimTableTest.ClaimsOfBulkLoadAreNotCompared`, `ClaimTableTest.IndexFindsEveryConflict` |
| [K1463](bugs/K1463-unstamped-write-undoes-logged-batch.md) | A write without a timestamp undoes a later logged batch | fixed | `UncertainArrivalTest.WriteDoesNotUndoLaterLoggedBatch` |
| [K1464](bugs/K1464-claims-refuse-equal-collections.md) | Claims refuse equal collections, and both a write and a list edit | fixed | `UncertainArrivalTest.EqualAssignmentsOfCollectionSucceed`, `UncertainArrivalTest.WriteOrListEditSucceeds`, `DelayedStatementTest.LateAssignmentSucceedsOnlyBelowEqualCollection` |
| [K1465](bugs/K1465-claim-without-effect-refuses-writes.md) | The claim of a write without effect refuses other writes | open | `UncertainArrivalTest.WriteSucceedsAfterRefutedConditionalWrite` |
| [K1466](bugs/K1466-old-acceptor-grants-conflicting-claims.md) | K1306 and K1307 remain while a replica runs release 0.6 | partly fixed | `tests/upgrade/test_claim_releases.py`, `tests/regression/upgrade/test_faults_of_previous_release.py::test_paused_append_does_not_undo_later_removal_at_old_node` |
| [K1467](bugs/K1467-unstamped-list-write-follows-later-one.md) | A list write without a timestamp takes effect after a later one | fixed | `UncertainArrivalTest.RemovalPrecedesLaterUpdateByIndex`, `UncertainArrivalTest.ConditionalAppendPrecedesLaterAppend` |
| [K1474](bugs/K1474-node-stamps-before-connecting.md) | The first call of a Node.js client gets `WriteTimeout` beside a paused node | fixed in the recommended settings | `tests/integration/test_recommended_settings.py` |
| [K1475](bugs/K1475-pipelined-conditional-write-beats-later-call.md) | A pipelined conditional write with a new text can take effect after a later call | partly fixed | `DelayedStatementTest.OvertakenConditionalWriteDoesNotUndoLaterCall`, `DelayedStatementTest.ConditionalWriteAfterPreparationDoesNotUndoCallOnAnotherNode`; `DelayedConditionalWriteDoesNotUndoCallOnAnotherNode` is an expected failure |
| [K1493](bugs/K1493-former-time-servers-stay-excluded.md) | Former time servers stay excluded for 5 s after the next failure | fixed | `RepeatedServerFailureTest.RecoveredServersReplaceTheirSuccessorsWithoutDelay` |
| [K1494](bugs/K1494-relay-stop-lowers-child-bounds.md) | A stop of a relay's hardware clock loses late writes on its children | fixed | `RelayedSamplesTest.StopOfRelayKeepsUpperBoundAboveTrueTime` |
| [K1500](bugs/K1500-own-write-hides-later-equal-write.md) | A write without a timestamp undoes a later one that its own predecessor has overwritten | fixed | `UncertainArrivalTest.WriteDoesNotUndoLaterOneThatItsPredecessorHides`, `ClaimTableTest.WriteThatEqualsClaimRefusesNextClaimOfItsConnection` |
| [K1501](bugs/K1501-late-write-superseded-by-list-edit.md) | A late write is acknowledged without logging, although its successor has read the list | fixed | `DelayedStatementTest.LateDeletionIsNotSupersededByUpdateByIndex` |
| [K1502](bugs/K1502-driver-scenario-has-old-timely-age.md) | The `driver` scenario reports the documented refusal of a client whose clock is 33 ms behind | fixed | `simulate --scenario driver` |
| [K1580](bugs/K1580-swapped-replacement-removes-spare.md) | `node replace` with swapped arguments removes the spare for good | fixed | `tests/regression/membership/test_refused_member_changes.py` |
| [K1581](bugs/K1581-replaced-volumes-return.md) | Two nodes that each started once without their volumes leave their common shards without a quorum | impossible | `MissingVolumesTest.ShardContinuesIfNoWriteIsMissing` in `tests/simulation/blocked_shard_test.cc`, expected to fail |
| [K1582](bugs/K1582-empty-founder-ignores-its-address.md) | A founder with an empty disk starts with another address than the cluster record's | fixed | `StartupPlanTest.EmptyFounderWithAnotherAddressIsRefused` |
| [K1583](bugs/K1583-offer-freezes-evicted-copy.md) | An offer to an evicted replica makes `recover` freeze its copy | fixed | `AbsentReplicaTest.EvictedReplicaIsOfferedNoEntry` |
| [K1584](bugs/K1584-cut-off-move-target-counts-as-voting.md) | `status` counts the handover to a cut-off target as a vote | fixed | `ClusterStatusTest.HandoverIsHealthyUntilItTimesOutButPermitsNoStop` |
| [K1585](bugs/K1585-addition-reports-balance-without-replicas.md) | `node add` reports a balanced cluster although the new node has no replica | fixed | `tests/regression/membership/test_refused_member_changes.py` |
| [K1586](bugs/K1586-replacement-of-leaving-node-checks-no-space.md) | `node replace` of a leaving node checks no space | fixed | `tests/regression/membership/test_refused_member_changes.py` |
| [K1587](bugs/K1587-recover-waits-for-partitioned-node.md) | `recover` waits without a reason beside a partitioned node that answers it | fixed | `tests/regression/recovery/test_recover_beside_partition.py` |
| [K1588](bugs/K1588-removal-uses-target-reserve.md) | `node remove` accepts a target that would then refuse writes | fixed | `tests/regression/membership/test_second_removal_space.py` |
| [K1589](bugs/K1589-accepted-loss-leaves-replicas-different.md) | `repair --accept-loss` can leave a deleted row on one replica only | fixed | `RacingRepairTest.PeersAgreeAfterAcceptedLoss` |
| [K1620](bugs/K1620-catalog-change-without-clock.md) | A schema or role change without a clock misleads later restores | fixed | `SessionTest.SchemaChangeNeedsTheClock`, `ArchiverTest.SuccessorWithTheSameCreationTimeDoesNotHideDroppedKeyspace` |
| [K1621](bugs/K1621-archive-omits-new-keyspace.md) | `archive --once` exits with 0 although a new keyspace's first writes are not archived | fixed | `NewKeyspaceTest` and `ArchiverTest.SelectedKeyspaceThatLivesBetweenTwoRoundsIsArchived` in `tests/unit/cli/archiver_test.cc` |
| [K1622](bugs/K1622-export-omits-unfinished-shards.md) | An export omits the shards of an unfinished rebuild without a warning | fixed | `tests/regression/recovery/test_incomplete_export.py::test_export_and_its_restore_name_the_missing_shards` |
| [K1623](bugs/K1623-export-misses-erased-log-end.md) | An export does not notice that the end of a crashed node's log was erased | partly fixed | `tests/regression/recovery/test_incomplete_export.py` |
| [K1624](bugs/K1624-backup-replies-exceed-memory.md) | A backup of large partitions takes a small node past its memory limit | fixed | `tests/regression/memory/test_maintenance_memory.py::test_backup_of_large_partitions` |
| [F56](bugs/F56-keyspace-drop-fails-other-tenants.md) | One `DROP KEYSPACE` of thousands of tables fails other tenants' writes | fixed | `JournaledStoreTest.ReclaimsABurstOfDropsInBoundedBatches` |
| [F52](bugs/F52-index-makes-query-time-out.md) | An index makes a valid query time out, and fails other tenants' reads | fixed | `LookupCostTest` in `tests/unit/storage/secondary_index_test.cc` |
| [F53](bugs/F53-indexed-collections-fail-other-tenants.md) | Writes of indexed collections fail other tenants' writes | fixed | `AmplifiedWriteTest.EachIndexEntryOfAWriteCounts`, `SecondaryIndexTest.FullStoreDefersOnlyTheEntriesOfAmplifiedWrites` |
| [F54](bugs/F54-list-edits-fail-other-tenants.md) | List edits fail other tenants' logged batches and list edits | fixed | `tests/regression/tenant_isolation/test_replica_shares.py`, `ByteBudgetTest` |
| [F55](bugs/F55-hot-conditional-row-fails-other-tenants.md) | Conditional writes of one hot row fail other tenants' conditional writes | fixed | `tests/regression/tenant_isolation/test_replica_shares.py`, `ByteBudgetTest` |
| [F60](bugs/F60-batches-exceed-memory-limit.md) | Batches of many partitions take small nodes past their memory limit | fixed | `AmplifiedWriteTest.EachPartitionOfAWriteCounts` |
| [F62](bugs/F62-catch-up-passes-one-jump-per-round-trip.md) | An idle replica converges after 46 to 120 s if its peers restarted meanwhile | fixed | `ManyBacklogsTest.JumpsCostNoRequests` |
| [F63](bugs/F63-closed-loop-is-shed.md) | A client with a fixed concurrency is shed at once | fixed | `BacklogTest.ClosedLoopAboveTheAgeLimitIsRefusedOnlyAtThatAge` |
| [F57](bugs/F57-counter-fold-exceeds-memory-limit.md) | Folding a counter row takes all three replicas past the memory limit | fixed | `CounterFoldTest.EachStepOfALongFoldIsBounded` |
| [F58](bugs/F58-wide-counter-row-unreadable.md) | A row of busy counters cannot be read, above all while a node is down (F59) | fixed | `CounterFoldTest.ReadCostDoesNotDependOnUnfoldedTime` |
| [K1600](bugs/K1600-retry-repeats-generated-key.md) | A retried write with `now()` or `uuid()` in its key stores several rows | fixed in the manual; no server can merge these attempts | `tests/regression/cql/test_generated_values.py::test_calls_with_equal_bytes_and_timestamps_get_distinct_values` |
| [K1601](bugs/K1601-java-discards-prepared-text.md) | A second `prepareStatement` in Java breaks the first result | fixed in the recommended settings | `tests/integration/test_recommended_settings.py::test_java_statement_outlives_second_preparation` |
| [K1602](bugs/K1602-isolated-node-fails-prepare.md) | A node without its peers fails new statements in Node.js and Python | fixed in the recommended settings | `tests/integration/test_recommended_settings.py::test_new_statements_complete_beside_isolated_node` |
| [F61](bugs/F61-dropped-names-disable-keyspace.md) | Dropped table names disable a keyspace for good | fixed | `DroppedNamesTest` in `tests/unit/catalog/dropped_names_test.cc`, the simulation's scenario `catalog` |
| [F65](bugs/F65-replacement-leaves-drivers-without-host.md) | `node replace` leaves Python clients without any host | fixed | `RebalanceTest.LastKnownNodeOfARegionStaysUntilDriversKnowItsSuccessor` |
| [F66](bugs/F66-region-rename-crashes-gocql.md) | `region rename` crashes the gocql applications of the other regions | fixed | `RoleChangeTest.RenamedRegionIsAnnouncedForEachKeyspaceAndKeepsItsFormerName`, `tests/fault/test_region_replacement.py` |
| [K1603](bugs/K1603-index-definitions-erase-floor.md) | Writing a table's index definitions ends the enforcement of its schema changes | fixed | `RowStoreTest.KeepsFloorBesideIndexDefinitions` |
| [F51](bugs/F51-index-polls-fail-other-tenants.md) | Polling an indexed status column times out, and fails other tenants' reads | fixed | `ReadCostTest.ReadOfAnotherTenantPassesABacklog`, `LookupCostTest`, `FairTaskQueueTest` |
| [K1540](bugs/K1540-throttle-refuses-useful-retries.md) | The retry throttle refuses the retries that a silent node needs | fixed | `RetryThrottleTest.RetriesBesideASilentNodePassAlthoughMoreAreRefused` |
| [K1541](bugs/K1541-slow-replica-refuses-retries.md) | Beside a slow replica, retries get `Overloaded` although the cluster has spare capacity | fixed | `RetryGateTest.AllRetriesPassWhileOnlyTheReplicationIsSlow` |
| [K1542](bugs/K1542-parallel-reads-exceed-memory-limit.md) | Queries of all shards take nodes past their memory limit, and fail other tenants | fixed | `AdmissionControlTest.EachParallelReadOfAQueryCounts` |
| [K1543](bugs/K1543-page-visits-unbounded-bytes.md) | A read of small cells from large rows has no bound | fixed | `ReadCostTest.PageOfSmallCellsFromLargeRowsEnds` |
| [K1544](bugs/K1544-one-tenant-uses-all-indexes.md) | One tenant can use up a node's limit on indexes | partly fixed | `SecondaryIndexTest.KeyspaceWithTooManyIndexesLeavesRoomForAnother`, `SecondaryIndexTest.RestartKeepsOlderIndexOfKeyspaceWithTooManyIndexes` |
| [F37](bugs/F37-full-disk-stops-archive.md) | One node's full disk stops the archive of all keyspaces | fixed | `TwoReplicaClosureTest.FullDiskDoesNotStopClosedTimestamps` |
| [K1520](bugs/K1520-incomplete-batch-beside-left-out-node.md) | An incomplete logged batch stalls the archive beside a node that `recover` left out | open | `IncompleteBatchTest.HoldsProvisionalTimestamp` |
| [K1545](bugs/K1545-hot-counter-row-fails-other-tenants.md) | Increments of a wide, hot counter row fail other tenants' writes | fixed | `StoreBacklogTest.OriginsRefuseOnlyTheTableThatWritesMuch`, `AmplifiedWriteTest.EachIncrementOfAWriteCounts` |
| [K1546](bugs/K1546-searches-share-one-queue.md) | One table's conflict searches delay other tenants' conditional writes | fixed | `ReadCostTest.ExportOfAnotherTablePassesABacklog` |
| [K1547](bugs/K1547-unprepared-queries-are-paced.md) | A tenant's unprepared queries use up its write pacing | fixed | `AdmissionControlTest.ResultsOfUnpreparedQueriesAreNotPacedAsWrites` |
| [F69](bugs/F69-restart-breaks-statement-of-recreated-table.md) | A restart breaks the prepared statements of a table that was once re-created | fixed | `PreparedIdTest.SurvivesTheRecreationOfItsTableButNotOfItsType` |
| [F70](bugs/F70-copy-to-omits-ranges-of-stopped-node.md) | A restart makes `COPY TO` omit rows | fixed in the recommended settings | `tests/integration/test_driver_tools.py::test_export_is_complete_after_a_restart`, `tests/integration/test_driver_tools.py::test_plain_export_is_complete_beside_stopped_node` |
| [K1560](bugs/K1560-definition-copies-outlive-drops.md) | Definition copies and keyspace floors stay in all shards after a drop | fixed | `FenceCollectorTest` in `tests/unit/catalog/fence_collector_test.cc` |
| [K1640](bugs/K1640-ballot-hides-later-write.md) | A conditional write undoes a later plain write that another conditional write has overwritten | fixed | `DelayedStatementTest.ConditionalWriteDoesNotUndoLaterWriteThatBallotHides`, `WriteConflictTest.ReportsPlainWritesThatConditionalWriteOverwrites`, `simulate --scenario cql --with conditions,equal_deletions` |
| [K1641](bugs/K1641-reversed-retries-undo-tied-write.md) | Retries in reverse order undo an acknowledged write with their timestamp | fixed | `DelayedStatementTest.ReversedRetriesDoNotUndoWriteWithTheirTimestamp` |
| [K1642](bugs/K1642-waiting-attempt-gets-new-default-ttl.md) | A timely attempt that waits for `ALTER TABLE` gives an acknowledged value the new default TTL | fixed | `DelayedStatementTest.AttemptBehindAlterationKeepsFirstDefaultTtl`, `AttemptWithExplicitTimestampKeepsFirstDefaultTtl` |
| [K1604](bugs/K1604-waiting-writes-hold-the-window.md) | Pipelined requests deadlock for 7 s on an idle node | fixed | `PipeliningTest.WritesThatWaitForAnEarlierRequestHoldNoWriteWindow` |
| [K1605](bugs/K1605-write-behind-refused-use.md) | A write behind a refused USE enters the previous keyspace | fixed | `RefusedUseTest.WriteBehindItEntersNoOtherKeyspace` |
| [K1548](bugs/K1548-waiting-request-blocks-its-predecessor.md) | A request that waits for its connection holds the admission that its predecessor needs | fixed | `PipelinedAdmissionTest.WaitingRequestDoesNotBlockTheEarlierOnesOfItsConnection` |
| [K1549](bugs/K1549-repeated-partition-key-is-not-counted.md) | Writes of many rows under a long partition key exceed the memory limit | fixed | `AmplifiedWriteTest.PartitionKeyCountsForEachRow` |
| [L28](bugs/L28-hot-counter-overloaded-during-fold.md) | A hot counter gets `Overloaded` while it is folded | fixed | `CounterFoldTest.ReadCostDoesNotDependOnUnfoldedTime` |
| [K1550](bugs/K1550-huge-writes-fill-store-reserve.md) | Writes that each store many megabytes fail other tenants' writes on small nodes | open | `StoreBacklogTest.AllowanceCountsTheStoredSizeOfAWrite` |
| [K1551](bugs/K1551-long-keys-stall-the-loop.md) | Reads of many rows under a long partition key delay other tenants | fixed | `LoopReadTest.AbsentLongKeysCountAsWork` |
| [K1675](bugs/K1675-old-backdated-tombstone-refuses-edits.md) | A list that was inserted USING TIMESTAMP refuses edits by index for good beside writes of other rows | fixed | `DelayedStatementTest.UpdateByIndexOfOldListSucceedsBesideBackdatedWriteOfOtherRow` |
| [K1676](bugs/K1676-backdated-list-refuses-edits.md) | An edit by index of a list that was assigned USING TIMESTAMP fails beside writes of other rows | partly fixed | `DelayedStatementTest.UpdateByIndexOfRecentListSucceedsBesideBackdatedWriteOfOtherCells` |
| [K1643](bugs/K1643-tied-removal-shifts-timely-attempt.md) | One update by index overwrites two elements beside a removal with its timestamp | fixed | `DelayedStatementTest.PausedAttemptOfUpdateByIndexSparesElementAfterRemovalWithItsTimestamp`, `UpdateByIndexFollowsRemovalOfItsConnectionWithItsTimestamp` |
| [K1561](bugs/K1561-large-keyspace-keeps-its-name.md) | The name of a dropped keyspace with thousands of tables stays taken for minutes | open | `DelayedChangeTest.KeyspaceRecreationTimeIsIndependentOfTableCount` |
| [K1680](bugs/K1680-paused-alterations-are-reordered.md) | A healthy cluster refuses `ALTER TABLE ... WITH` | fixed | `FinalizedSchemaRaceTest.PauseDoesNotReorderOptionChanges`, `OptionSeriesTest.OneClientPausesForWrites` |
| [K1681](bugs/K1681-concurrent-option-changes-never-pause.md) | Option changes of several clients leave writes no pause | partly fixed | `OptionSeriesTest.SeveralClientsPauseForWrites` |
| [K1682](bugs/K1682-collector-removes-copies-of-lost-tables.md) | The fence collector removes the definition copies of lost tables | fixed | `FenceCollectorTest.KeepsTheCopiesOfObjectsThatAreLostWithoutADrop` |
| [K1683](bugs/K1683-truncation-fence-counts-as-drop.md) | A table that is lost just after a truncation loses its definition copies | fixed | `FenceCollectorTest.KeepsTheCopiesOfATableThatIsLostAfterATruncation` |
| [K1670](bugs/K1670-claimed-writes-exceed-target-latency.md) | One short pause fails a third of a bulk load without timestamps on the WAN | fixed | `LateWriteLimitTest.GrowsAtTheWanLatencyOfClaimedWrites` |
| [K1671](bugs/K1671-slow-replica-fails-claimed-backlog.md) | Part of a backlog without timestamps fails beside a slow replica or on one counter | partly fixed | `UncertainArrivalTest.SlowThirdReplicaDoesNotDelayWrite` |
| [K1780](bugs/K1780-link-faster-than-floor.md) | A lagging client's write can lose on a link that is faster than the link floor | open | `OpenClockBugTest.LaggingWriteBeatsAcknowledgedOneOnAsymmetricLinks` |
| [K1781](bugs/K1781-new-call-joins-equal-write.md) | A new call with an earlier write's timestamp and changes can lose to a write of the meantime | open | `OpenOrderBugTest.CallThatRepeatsEarlierTimestampBeatsAcknowledgedWrite` |
| [K1782](bugs/K1782-cluster-time-resumes-behind.md) | TTLs end late after a power loss of all nodes beside a wall clock that is behind | partly fixed | `OpenClockBugTest.ClusterTimeCountsOutageBesideOneLaggingWallClock` |
| [K1783](bugs/K1783-hot-tenant-raises-other-latency.md) | A tenant that overloads a shard raises other tenants' latency | open | None |
| [K1790](bugs/K1790-fresh-build-lacks-generated-header.md) | A fresh build can fail for a missing generated header | fixed | `ninja -t missingdeps` in `make lint` |
| [K1791](bugs/K1791-refuted-batch-shows-regular-columns.md) | A refuted batch with a partition deletion shows regular columns | fixed | `tests/integration/test_conditional_writes.py::test_refuted_batch_shows_regular_columns_only_if_it_names_rows` |
| [K1792](bugs/K1792-rust-session-waits-for-paused-node.md) | A new Rust session waits a minute beside a paused node | fixed in the recommended settings | `tests/integration/test_recommended_settings.py::test_rust_session_starts_beside_paused_node` |
| [K1793](bugs/K1793-waiting-prepare-reads-freed-input.md) | A PREPARE that waits for a schema change reads freed memory | fixed | `PipeliningTest.PreparationThatWaitsForItsTableReadsNoFreedInput` |
| [K1794](bugs/K1794-isolated-node-reports-peers-as-down.md) | A node that is cut off reports all healthy nodes as down | open | `SessionTest.NodeThatReachesNoPeerReportsNoneAsDown`, an expected failure |
| [K1795](bugs/K1795-batch-with-history-is-refused.md) | After a change of the default TTL, a batch with a history is refused before an overwrite | open | `DefaultTtlChangeTest.BatchWithHistorySucceedsBeforeOverwriteOfItsPartition`, an expected failure |
| [K1796](bugs/K1796-damaged-receipt-gives-stale-read.md) | After log damage, a read misses a write that was acknowledged on two receipts | open | `OpenSeedTest.ReadSeesWriteWhoseReceiptWasDamaged`, an expected failure that replays that seed |
| [K1797](bugs/K1797-copy-without-join-diverges-after-recovery.md) | After a lossy recovery, a copy that has lost its join stays divergent | open | `LostJoinRecoveryTest.ReplicasAgreeAfterLossOfThePeerWithTheWrite`, an expected failure with a control |
| [K1800](bugs/K1800-damaged-move-target-applies-voided-entries.md) | After log damage, the target of an unfinished move applies voided writes | open | `LostHandoverTest.VoidedEntryStaysVoid`, an expected failure |
| [K1722](bugs/K1722-shared-clock-stop-misorders-writes.md) | After a stop of hardware clocks, a later write can lose to an earlier one | open | `OpenClockBugTest.WriteAfterSharedStopOfHardwareClocksBeatsAcknowledgedOne` |
| [K1723](bugs/K1723-long-step-makes-delayed-request-new.md) | After a step of the wall clocks by over a minute, a request that is delayed by as much looks new | open | `OpenClockBugTest.RequestThatIsDelayedByALongStepIsRefused` |
| [K1724](bugs/K1724-previous-release-keeps-its-faults.md) | During an upgrade, nodes of release 0.6 keep their faults | open | `tests/regression/upgrade/test_faults_of_previous_release.py::test_repeated_update_by_index_at_old_node_spares_next_element` |
| [K1727](bugs/K1727-slow-disk-raises-p99-of-other-region.md) | Beside a slow disk in east, west's write p99 is a third above its minimum | open | None; see its file |
| [K1760](bugs/K1760-repeated-removal-deletes-backdated-element.md) | A repeated removal by value deletes an element that a later request added USING TIMESTAMP | fixed | `BackdatedElementTest` |
| [K1761](bugs/K1761-attempt-of-update-misses-tied-removal.md) | One update by index changes two elements after a pipelined removal with its timestamp | fixed, except for what remains of [K1273](K1273-overlapping-attempt-undoes-tied-write.md) | `TiedShiftTest`, `DelayedStatementTest.TiedListEditsOfIndependentClientsDoNotRefuseEachOther` |
| [K1762](bugs/K1762-late-range-deletion-stalls-loop.md) | One late DELETE of many ranges stalls its event loop | fixed | `WriteConflictTest.ManyRangesAreNotComparedInPairs` |
| [K1763](bugs/K1763-write-behind-unprepared-use.md) | A write behind a prepared USE that gets Unprepared enters the previous keyspace | open | `PipeliningTest.WriteBehindAnUnpreparedUseEntersNoOtherKeyspace` |
| [K1764](bugs/K1764-search-has-no-deadline.md) | Late range deletions get no response for up to a minute | fixed | `LateWriteGateTest.AbandonsRunningSearchAtItsTimeout` |
| [K1740](bugs/K1740-discard-after-damaged-temporary-copy.md) | `recover --discard-exported` deletes an intact copy whose export is damaged | partly fixed | `tests/regression/recovery/test_export.py::test_export_with_damage_of_its_own_permits_no_discard` |
| [K1741](bugs/K1741-space-check-uses-cluster-mean.md) | `node replace` accepts a spare that is too small for a node with large partitions | fixed | `RebalanceTest.ReplacementNeedsSpaceForTheStoreOfItsSource` |
| [K1700](bugs/K1700-late-write-after-short-clock-stop.md) | After a short stop of a time server's hardware clock, a lagging client's write loses | open | `ClockFaultTest.WriteOfLaggingClientWinsAfterShortClockStop` |
| [K1701](bugs/K1701-compaction-hides-journal-damage.md) | A compaction hides the damage of the lifecycle journal, and intact stores are quarantined | fixed | `JournaledStoreTest.KeepsDamagedRecordUntilLostEntriesAreRestored` |
| [K1742](bugs/K1742-stop-check-ignores-coordinator-links.md) | `status` misses a cut link inside a region, and `--can-stop` then permits a stop that fails requests | fixed | `ClusterStatusTest.CutBetweenACoordinatorAndAReplicaPermitsNoStopOfItsPeers` |
| [K1702](bugs/K1702-batch-conflicts-with-next-write.md) | After a change of the default TTL, a logged batch conflicts with the next write of its connection | fixed | `DefaultTtlChangeTest.BatchSucceedsBeforeNextWriteOfItsConnection` |
| [K1743](bugs/K1743-backup-of-large-cells-spills.md) | A backup of large cells can take a small node past its memory limit | open | `tests/regression/memory/test_maintenance_memory.py::test_backup_of_large_cells_needs_no_spilling` |
| [K1703](bugs/K1703-replay-commits-voided-entries.md) | After log damage, a rebuilt replica applies writes that it has refused | fixed, except for the target of an unfinished move (K1800) | `RebuiltOriginSealTest.VoidedEntryStaysVoidAfterRestart`, `LostJoinTest` |
| [K1704](bugs/K1704-overlapping-seals-block-each-other.md) | Overlapping seals of two running origins block each other | open | `SealTest.OverlappingSealsOfTwoOriginsEnd` |
| [K1705](bugs/K1705-crash-beside-handover-fails-requests.md) | A node's failure just before a move's handover fails requests of that shard | open | `OpenBugTest.CrashBesideMoveFailsNoRead` |
| [K1805](bugs/K1805-paused-removal-deletes-backdated-element.md) | A paused removal without a timestamp deletes an element that a later request added USING TIMESTAMP | fixed | `UncertainArrivalTest.RemovalSparesBackdatedElementOfLaterRequest` |
| [K1806](bugs/K1806-batch-conflicts-with-next-assignment.md) | After a change of the default TTL, a logged batch conflicts with its connection's next assignment of a collection | fixed | `DefaultTtlChangeTest.BatchSucceedsBeforeNextAssignmentOfItsCollection` |
