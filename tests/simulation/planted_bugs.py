"""Shows that the simulation catches each planted bug.

Each bug is a one-line change to a copy of a production source file. The copy is compiled with the release build's own
command and linked in front of the real libraries, so neither the source tree nor the build changes.
"""

import argparse
import json
import os
import re
import shlex
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
MAX_SEED_COUNT = 5000


@dataclass(frozen=True)
class ScriptedTests:
    """The tests that must catch a bug which random seeds rarely or never reach."""

    test_filter: str
    target: str = "tests/simulation/simulation_test"


SCRIPTED = ScriptedTests("DiskEvidenceTest.*:ForgottenVoteTest.*:ShutdownTokenTest.*")
ORPHANED_ENTRIES = ScriptedTests("OrphanedEntryTest.*")
SEALS = ScriptedTests("*SealTest.*")
BARRIERS = ScriptedTests("All/BarrierTest.*")
BARRIER_SCENARIO = "cql --with conditions,lists,list_edits,faults"
COUNTER_SCENARIO = "cql --with counters,retries,equal_calls"
TIMESTAMP_SCENARIO = "cql --with explicit_timestamps,clock_errors --without counters,faults"
WITNESSES = ScriptedTests("RegionalFailoverTest.*ServesNoStaleRead")
SILENT_HOME = ScriptedTests("SilentHomeTest.*")
ROUND_TRIPS = ScriptedTests("RoundTripTest.*", "tests/unit/catalog_test")
ABSENCE = ScriptedTests("*Absent*")
TRANSPORT = ScriptedTests("*.DeliversAtMostOnce*", "tests/unit/net_test")


@dataclass(frozen=True)
class PlantedBug:
    """Replaces the only occurrence of `original` in `path` with `replacement`."""

    name: str
    path: str
    original: str
    replacement: str
    scenario: str | ScriptedTests = "replication"


HISTORY_SCENARIO = "cql --with history,truncate,conditions"
INDEX_SCENARIO = "cql --with indexes,lists"
INDEX_TESTS = ScriptedTests("SecondaryIndexTest.*", "tests/unit/storage_test")

PLANTED_BUGS = [
    PlantedBug(
        "a remote read without the query of an omitted write's coordinator",
        "src/replication/coordinator/write_coordinator.cc",
        "finished_id + 1",
        "0",
        WITNESSES,
    ),
    PlantedBug(
        "a remote read that trusts the visible vector (K871)",
        "src/replication/coordinator/read_coordinator.cc",
        "(rows.covered, rows.applied)",
        "(rows.covered, rows.visible)",
        "membership",
    ),
    PlantedBug(
        "a remote read that counts an unapplied copy",
        "src/replication/replica/stream_relevance.cc",
        "streams_[other].has_entry(copies[other])",
        "true",
        WITNESSES,
    ),
    PlantedBug(
        "a remote read without the published vector",
        "src/replication/lease/lease_keeper.cc",
        "replica.lease_grants.get_published(streams.get_logged())",
        "Vector{}",
        WITNESSES,
    ),
    PlantedBug(
        "a remote read without old writes of other regions",
        "src/replication/coordinator/read_coordinator.cc",
        "message.regional ? kMaxForeignWriteLag :",
        "message.regional ? 2 * kMaxForeignWriteLag :",
        WITNESSES,
    ),
    PlantedBug(
        "a remote read after a publication at the home replica alone",
        "src/replication/lease/floor_publisher.cc",
        "|| is_covered_with_home(publication)",
        "|| publication.covering_regions[context_.region]",
        WITNESSES,
    ),
    PlantedBug(
        "a write without its index entries",
        "src/storage/indexes/index_set.cc",
        "storage_.merge_index_entry(shard_id, entry_key);",
        "",
        INDEX_SCENARIO,
    ),
    PlantedBug(
        "a backfill that ends after its first step",
        "src/storage/indexes/shard_index.cc",
        "is_finished = range.start.empty();",
        "is_finished = true;",
        INDEX_SCENARIO,
    ),
    PlantedBug(
        "a sweep that removes the entries of live cells",
        "src/storage/indexes/shard_index.cc",
        "if (is_stale) changes.push_back",
        "changes.push_back",
        INDEX_SCENARIO,
    ),
    PlantedBug(
        "staging the rows of an indexed table",
        "src/storage/rows/merging_store.cc",
        " || indexes_->has_indexes(shard_id, store_name)",
        "",
        INDEX_TESTS,
    ),
    PlantedBug(
        "keeping an index after damage",
        "src/storage/rows/merging_store.cc",
        "indexes_->handle_repaired_shard(shard_id);",
        ";",
        INDEX_TESTS,
    ),
    PlantedBug(
        "using an index in a snapshot that precedes it",
        "src/storage/indexes/index_reader.cc",
        "if (!is_built) continue;",
        "",
        INDEX_TESTS,
    ),
    PlantedBug(
        "keeping no history of a conditional write",
        "src/model/mutation_extensions.cc",
        "if (operation == MutationOperation::kKeepHistory)",
        "if (operation == MutationOperation::kKeepHistory && extensions.attachment.empty())",
        HISTORY_SCENARIO,
    ),
    PlantedBug(
        "removing a generation without a notice",
        "src/catalog/removal_notice.cc",
        "!notice || is_same_removal(*notice, stored_notice)",
        "true",
        HISTORY_SCENARIO,
    ),
    PlantedBug(
        "refusing a statement whose role has left the cache",
        "src/cql/session/statement_store.cc",
        "  const catalog::RolePointer role = client.role;\n",
        "  const catalog::RolePointer role = client.role;\n"
        '  if (!client.loop.catalog.find_role(role->descriptor.name())) co_return absl::NotFoundError("");\n',
        ScriptedTests("RoleChangeTest.*", "tests/unit/cql_test"),
    ),
    PlantedBug(
        "superseding a late write by a conditional write that missed it",
        "src/model/write_conflict.cc",
        "if (is_conditional_ || is_ballot_version(version)) return false;",
        "if (is_conditional_) return false;",
        "cql --with conditions,faults",
    ),
    PlantedBug(
        "taking a stalled attempt on another connection for a successor",
        "src/coordination/send_order.cc",
        "!write->has_timestamp || write->connection_id == assigned.start.connection_id",
        "true",
        ScriptedTests("LateWriteTest.*"),
    ),
    PlantedBug(
        "counting the summaries of release 0.4 as a complete round",
        "src/replication/repair/gap_survey.cc",
        "if (is_periodic_summary(record))",
        "if (record.type == RecordType::kState)",
        ScriptedTests("GapReplayTest.*"),
    ),
    PlantedBug(
        "ignoring the request id of an increment",
        "src/cql/query/write_execution.cc",
        "request_id_.value_or(make_increment_id(assigned_.version))",
        "make_increment_id(assigned_.version)",
        COUNTER_SCENARIO,
    ),
    PlantedBug(
        "taking equal increments of two calls for one",
        "src/cql/query/write_execution.cc",
        "request_id_.value_or(make_increment_id(assigned_.version))",
        "IncrementId{}",
        COUNTER_SCENARIO,
    ),
    PlantedBug(
        "folding the increments under a range tombstone",
        "src/storage/rows/counter_rows.cc",
        "fold_increments(record, row.covering_version,",
        "fold_increments(record, Version{},",
        COUNTER_SCENARIO,
    ),
    PlantedBug(
        "omitting the total from the later pieces of a counter",
        "src/storage/rows/record_pieces.cc",
        "repeat_total(range->start);",
        "{}",
        ScriptedTests("CounterRowTest.*", "tests/unit/storage_test"),
    ),
    PlantedBug(
        "keeping the sum of a bucket whose tombstone is purged",
        "src/storage/rows/bucket_sums.cc",
        "} else if (!sum.is_tombstone) {",
        "} else if (false) {",
        ScriptedTests("Counter*Test.*", "tests/unit/storage_test"),
    ),
    PlantedBug(
        "keeping a running sum whose tombstone is purged",
        "src/storage/rows/counter_rows.cc",
        "return recompute_running_sums(editor, row, horizon, cursor, budget);",
        "return next_cursor;",
        ScriptedTests("Counter*Test.*", "tests/unit/storage_test"),
    ),
    PlantedBug(
        "purging a table in backfill mode",
        "src/storage/rows/purge_pass.cc",
        "if (step.is_unreleased)",
        "if (false)",
        TIMESTAMP_SCENARIO,
    ),
    PlantedBug(
        "purging a tombstone that a recent explicit timestamp can precede",
        "src/replication/replica/checkpointer.cc",
        "to_micros(context_.options.purge_delay)",
        "0",
        ScriptedTests("PurgeDelayTest.*"),
    ),
    PlantedBug(
        "logging a late batch without its search",
        "src/coordination/node_database.cc",
        "if (!assigned.is_certain() && result.late_check",
        "if (!is_batch && !assigned.is_certain() && result.late_check",
        ScriptedTests("LateBatchTest.*"),
    ),
    PlantedBug(
        "logging an entry of a lower term",
        "src/replication/replica/follower.cc",
        "return append.term.value_or(0) >= state_.seals[origin_region_].term;",
        "return true;",
        "seal",
    ),
    PlantedBug(
        "importing a pending entry of a lower term",
        "src/replication/repair/entry_importer.cc",
        "return is_fenced ? nullptr : replica;",
        "return replica;",
        SEALS,
    ),
    PlantedBug(
        "serving a voided entry from the log",
        "src/replication/repair/log_filter.cc",
        "record.type == RecordType::kEntry && !is_own",
        "record.type == RecordType::kEntry",
        "seal",
    ),
    PlantedBug(
        "sealing at the own position alone",
        "src/replication/replica/sealer.cc",
        "std::max(own_logged[stream], partner_logged[stream])",
        "own_logged[stream]",
        "seal",
    ),
    PlantedBug(
        "relying on one vote for a seal",
        "src/replication/replica/sealer.cc",
        "partner_attempt.voted_term != record.accepted_term",
        "false",
        SEALS,
    ),
    PlantedBug(
        "adopting the term of an open attempt",
        "src/replication/replica/sealer.cc",
        "peer.seals[own_region].attempt.is_open || ",
        "",
        "seal",
    ),
    PlantedBug(
        "never abandoning an attempt to seal",
        "src/replication/replica/sealer.cc",
        "if (attempt.is_open && must_abandon(stream))",
        "if (false)",
        SEALS,
    ),
    PlantedBug(
        "accepting a seal before the peers' own entries have two copies",
        "src/replication/replica/sealer.cc",
        "try_accepting(stream, *attempt.logged, *partner_attempt.logged);",
        "Vector own{}, other{}; own[stream] = (*attempt.logged)[stream]; "
        "other[stream] = (*partner_attempt.logged)[stream]; try_accepting(stream, own, other);",
        SEALS,
    ),
    PlantedBug(
        "combining receipts of different terms",
        "src/replication/coordinator/write_coordinator.cc",
        "!have_equal_terms)",
        "(have_equal_terms && false))",
        SEALS,
    ),
    PlantedBug(
        "accepting a sealed version after the origin's return",
        "src/replication/replica/origin_closure.cc",
        "std::max(closing_micros_, state_.seals[context_.region].term)",
        "closing_micros_",
        "seal",
    ),
    PlantedBug(
        "replaying a voided entry",
        "src/replication/replica/stream_seals.cc",
        "add_voided_range({range.after(), range.through()});",
        "{}",
        "seal",
    ),
    PlantedBug(
        "committing an entry before a damaged jump",
        "src/replication/replica/origin_recovery.cc",
        "count = index;",
        "",
        SEALS,
    ),
    PlantedBug(
        "closing an absent origin's stream past an unfinished batch",
        "src/replication/replica/sealer.cc",
        ".closed_micros = get_closable_micros(stream)",
        ".closed_micros = state_.seals.get_attempt(stream).term",
        ABSENCE,
    ),
    PlantedBug(
        "accepting a batch part that the peers have closed",
        "src/replication/replica/origin_closure.cc",
        "return version_micros > get_enforced_closed_micros() &&",
        "return version_micros > get_published_closed_micros() &&",
        ABSENCE,
    ),
    PlantedBug(
        "purging once one replica has stored an eviction",
        "src/replication/replica/replica_state.cc",
        "peers[get_third_region(region, context.region)].holders[region] == holder",
        "true",
        ABSENCE,
    ),
    PlantedBug(
        "purging without an absent replica that is not evicted",
        "src/replication/replica/replica_state.cc",
        "if (!is_excluded)",
        "if (is_peer_voting(region))",
        ABSENCE,
    ),
    PlantedBug(
        "evicting a replica below the log cap",
        "src/replication/replica/absence_monitor.cc",
        "> context_.options.log_cap_bytes &&",
        "> 0 &&",
        ABSENCE,
    ),
    PlantedBug(
        "a handover without the stream's term",
        "src/replication/replica/join.cc",
        "if (is_handed_over_) state_.seals.merge_records(",
        "if (false) state_.seals.merge_records(",
        SEALS,
    ),
    PlantedBug(
        "ignoring an entry that two damaged logs have lost",
        "src/replication/replica/log_losses.cc",
        " || lost_entries_.contains(entry_id)",
        "",
        "damage",
    ),
    PlantedBug(
        "sending queued messages on every new connection",
        "src/net/peer/peer_link.cc",
        "std::exchange(pending_frames_, {})",
        "pending_frames_",
        TRANSPORT,
    ),
    PlantedBug(
        "delivering both copies of a datagram",
        "src/net/peer/stream_merger.cc",
        "delivered_offset_ - piece_offset) return;",
        "delivered_offset_ - piece_offset) return deliver_bytes(piece);",
        ScriptedTests("StreamMergerTest.*", TRANSPORT.target),
    ),
    PlantedBug(
        "accepting the datagrams of an earlier boot",
        "src/net/peer/datagram_codec.cc",
        "::getentropy(key.data(), key.size())",
        "0",
        ScriptedTests("DatagramCipherTest.*", TRANSPORT.target),
    ),
    PlantedBug(
        "sending a request both directly and through a relay",
        "src/replication/relay_transport.cc",
        "if (type == MessageType::kStatus) {",
        "if (true) {",
        ScriptedTests("*.RelayDeliversEachRequestAtMostOnce*"),
    ),
    PlantedBug(
        "finishing a move before its target votes",
        "src/cluster/rebalancer.cc",
        "status.phase != replication::ReplicaPhase::kActive ||",
        "",
        "membership",
    ),
    PlantedBug(
        "two moves of one shard",
        "src/cluster/move_planner.cc",
        "is_any_region_moving(assignment)) continue;",
        "assignment.is_moving(move.region)) continue;",
        "membership",
    ),
    PlantedBug(
        "acknowledging after one copy",
        "src/replication/replica/origin.cc",
        "pending_.front().is_committed()",
        "pending_.front().synced_regions.any()",
    ),
    PlantedBug(
        "leaving a local write out of the read floor",
        "src/replication/coordinator/local_writes.cc",
        ".record_commit(context_.region, commit.sequence)",
        ".record_commit(context_.region, 0)",
    ),
    PlantedBug(
        "forgetting the open attempt of a slow local write",
        "src/replication/coordinator/local_writes.cc",
        "converted.open_attempts = 1;",
        "",
    ),
    PlantedBug(
        "acknowledging before the home replica knows",
        "src/replication/coordinator/write_coordinator.cc",
        "(write.lease_wait.is_skipped() || write.request.version_micros == 0)",
        "true",
    ),
    PlantedBug(
        "joining an earlier attempt although its cells were written again",
        "src/replication/replica/recent_writes.cc",
        "related.has_later_write = true;",
        "",
        "cql --with equal_calls --without faults",
    ),
    PlantedBug(
        "acknowledging a repeated attempt before the first one has committed",
        "src/replication/replica/origin_repeats.cc",
        "repeated_attempts_.emplace(sequence, requester);",
        "send_write_reply(state_, requester, {.region = context_.region});",
        "cql --with retries,faults",
    ),
    PlantedBug(
        "clearing a late write beside a concurrent one",
        "src/replication/replica/recent_writes.cc",
        "related.has_concurrent_write |=",
        "related.has_concurrent_write &=",
        "cql --with clock_errors --without faults",
    ),
    PlantedBug(
        "clearing a late write by the home replica alone",
        "src/replication/coordinator/late_write_checks.cc",
        "std::optional(reply.epoch)) < 2)",
        "std::optional(reply.epoch)) < 1)",
        ScriptedTests("LateWriteCheckTest.*"),
    ),
    PlantedBug(
        "reporting an overwrite of some cells as a successor",
        "src/replication/replica/successor_watches.cc",
        "!detector.has_conflict() && detector.is_overwritten()",
        "detector.has_higher_version() && !detector.has_concurrent_write()",
        SILENT_HOME,
    ),
    PlantedBug(
        "reporting a write that precedes the arrival as a successor",
        "src/replication/replica/successor_watches.cc",
        "detector(mutation, max_visible_micros)",
        "detector(mutation, std::min(header.version.clock_micros, max_visible_micros))",
        SILENT_HOME,
    ),
    PlantedBug(
        "acknowledging a late write without publishing its successor",
        "src/coordination/successor_wait.cc",
        "kSuccessors.add_count();",
        "kSuccessors.add_count(); return on_superseded();",
        SILENT_HOME,
    ),
    PlantedBug(
        "publishing a read floor that lacks the successor",
        "src/replication/coordinator/late_write_checks.cc",
        "shards_[to_underlying(write.shard_id)].record_commit(reply.region, reply.sequence);",
        "",
        SILENT_HOME,
    ),
    PlantedBug(
        "hedging every slow write (K123)",
        "src/replication/coordinator/write_coordinator.cc",
        "return has_failed || context_.retry_budget.try_take_retries(1, now);",
        "return true;",
        ScriptedTests("RetryBudgetTest.Busy*"),
    ),
    PlantedBug(
        "hedging every write of a deep overload (K123)",
        "src/replication/coordinator/write_coordinator.cc",
        "uncapped_write_latency_.get_average();",
        "{};",
        ScriptedTests("RetryBudgetTest.Latency*"),
    ),
    PlantedBug(
        "resending every slow entry (K123)",
        "src/replication/replica/origin_sending.cc",
        "!(is_overdue ||",
        "!(true ||",
        ScriptedTests("RetryBudgetTest.Stalls*"),
    ),
    PlantedBug(
        "searching on a busy event loop (K123)",
        "src/coordination/search_queue.cc",
        "kMaxLateness = 8ms;",
        "kMaxLateness = 8s;",
        ScriptedTests("SearchQueueTest.*"),
    ),
    PlantedBug(
        "reading without a lease",
        "src/replication/lease/read_lease.cc",
        "if (now < expiry_time_) return true;",
        "if (expiry_time_ != MonotonicTime{}) return true;",
    ),
    PlantedBug(
        "using a lease before catching up",
        "src/replication/lease/read_lease.cc",
        "renewal->targets[reply.region].emplace(reply.logged)",
        "renewal->targets[reply.region].emplace()",
    ),
    PlantedBug(
        "acknowledging before a witness's grant has ended",
        "src/replication/lease/witness_server.cc",
        "ceil_to_micros(remaining)",
        "0",
        WITNESSES,
    ),
    PlantedBug(
        "keeping the leases after a witness's revocation",
        "src/replication/lease/witness_client.cc",
        "witness->usable_time = witnessed_lease_end_;",
        "",
    ),
    PlantedBug(
        "reading without a witness's grant",
        "src/replication/lease/witness_client.cc",
        "return arrival_time < expiry_time;",
        "return true;",
    ),
    PlantedBug(
        "forgetting a granted lease",
        "src/replication/lease/lease_keeper.cc",
        "record_grant(request.holder_region, now, duration, probe.witnesses)",
        "start_granting(now)",
    ),
    PlantedBug(
        "applying an unconfirmed entry",
        "src/replication/replica/stream_tails.cc",
        "unconfirmed.is_confirmed(entry.sequence)",
        "true",
    ),
    PlantedBug(
        "forgetting the unsynced tail",
        "src/replication/replica/tail_recovery.cc",
        "logged == 0 ||",
        "true ||",
    ),
    PlantedBug(
        "keeping orphaned entries",
        "src/replication/replica/tail_recovery.cc",
        "if (reachable_end >= last_sequence) return;",
        "return;",
        ORPHANED_ENTRIES,
    ),
    PlantedBug(
        "offering an entry as if its predecessor were committed",
        "src/replication/replica/tail_recovery.cc",
        "std::clamp(confirmed,",
        "std::clamp(entry.sequence,",
        ORPHANED_ENTRIES,
    ),
    PlantedBug(
        "resynchronizing with entries that the peer has lost",
        "src/replication/replica/verifier.cc",
        "else if (status.is_active())",
        "else if (false)",
        ORPHANED_ENTRIES,
    ),
    PlantedBug(
        "ignoring the tail fence",
        "src/replication/replica/tail_recovery.cc",
        "&& !is_fenced",
        "",
    ),
    PlantedBug(
        "accepting unvalidated rows",
        "src/replication/coordinator/read_coordinator.cc",
        "if (is_valid) accept_rows(id, read, std::move(rows.result), rows.visible);\n  return is_valid;",
        "accept_rows(id, read, std::move(rows.result), rows.visible);\n  return true;",
    ),
    PlantedBug(
        "skipping fsync",
        "src/storage/log/segmented_log.cc",
        "OpenMode::kDirectWrite",
        "OpenMode::kWrite",
    ),
    PlantedBug(
        "whole-record overwrite",
        "src/model/record_merge.cc",
        "  if (records.size() <= kMaxMergeWidth)",
        "  if (records.size() == 2) {\n"
        "    output = records[MergeInput(records[0]).cell.version < MergeInput(records[1]).cell.version];\n"
        "    return true;\n"
        "  }\n"
        "  if (records.size() <= kMaxMergeWidth)",
    ),
    PlantedBug(
        "ignoring the read floor",
        "src/replication/replica/read_server.cc",
        "!covers_vector(applied, read.floor) || ",
        "",
    ),
    PlantedBug(
        "releasing the entries beyond a gap without their copies",
        "src/replication/replica/entry_copier.cc",
        "    append_copy(RecordType::kEntry, *replica, entry);\n    has_copied = true;\n",
        "",
        ScriptedTests("*PinnedLogTest*"),
    ),
    PlantedBug(
        "early tombstone purge",
        "src/replication/replica/checkpointer.cc",
        "std::max(replica->get_purge_horizon(), delay_micros) - delay_micros",
        "context_.read_clock().value_or(0)",
    ),
    PlantedBug(
        "rebuilding from one peer",
        "src/replication/replica/join.cc",
        "bool Join::try_rebuild() {\n  const auto [first, second] = get_rebuild_sources();",
        "bool Join::try_rebuild() {\n  const RegionIndex first = get_other_regions(own_region_)[0], second = first;",
    ),
    PlantedBug(
        "rebuilding without the second peer's local records",
        "src/replication/replica/join.cc",
        "try_merging_peer(first) && try_merging_peer(second) && ",
        "",
    ),
    PlantedBug(
        "rebuilding without the second peer's entries",
        "src/replication/replica/join.cc",
        "catch_up_to(*rebuild_target_)",
        "catch_up_to({})",
    ),
    PlantedBug(
        "not committing the last staged chunks",
        "src/replication/repair/snapshot_receiver.cc",
        "transfer.cursor.empty() || transfer.staged_bytes >=",
        "transfer.staged_bytes >=",
    ),
    PlantedBug(
        "importing chunks out of order",
        "src/replication/repair/snapshot_receiver.cc",
        "transfer.replies.find(transfer.cursor)",
        "transfer.replies.begin()",
    ),
    PlantedBug(
        "acknowledging across a gap",
        "src/replication/replica/follower.cc",
        "entry.get_previous() > std::max(entry.get_committed(), accepted_through_)",
        "false",
        ScriptedTests("ParallelWriteTest.EntryAfterALostOneCommitsNeither"),
    ),
    PlantedBug(
        "trusting an old disk",
        "src/replication/replica/peer_tracker.cc",
        "if (disk.disk_id() == context_.disk_evidence",
        "if (false && disk.disk_id() == context_.disk_evidence",
    ),
    PlantedBug(
        "voting on one peer's word",
        "src/replication/replica/verifier.cc",
        "has_confirmed(first) && has_confirmed(second)",
        "has_confirmed(first) || has_confirmed(second)",
        SCRIPTED,
    ),
    PlantedBug(
        "trusting a boot record that the log does not reach",
        "src/replication/disk_evidence.cc",
        "log.contains_mark({record.boot_id, record.position})",
        "true",
        SCRIPTED,
    ),
    PlantedBug(
        "trusting a restarted process that was never confirmed",
        "src/replication/disk_evidence.cc",
        "record.directory_id = directory_id;",
        "else std::fill(record.is_current.begin(), record.is_current.end(), true);\n"
        "  record.directory_id = directory_id;",
        SCRIPTED,
    ),
    PlantedBug(
        "returning a shutdown token twice",
        "src/cluster/token_exchange.cc",
        "if (deposit.redeemer_boot_id == message.boot_id()) ",
        "",
        SCRIPTED,
    ),
    PlantedBug(
        "voting without the peers' Paxos state",
        "src/replication/replica/verifier.cc",
        "progress_[region].has_local_records ?",
        "true ?",
        SCRIPTED,
    ),
    PlantedBug(
        "deleting an outdated copy at once",
        "src/replication/replica/displacement.cc",
        "covering_count < 2",
        "false",
        SCRIPTED,
    ),
    PlantedBug(
        "deleting a copy that a recovery left out",
        "src/replication/recovery_history.cc",
        "!covers_vector(recovery.kept, is_disk_old && !recovery.may_lack_writes ? committed : logged)",
        "false",
        "accident",
    ),
    PlantedBug(
        "recovering without the survivor's unconfirmed entries",
        "src/replication/replica/phase_controller.cc",
        "merges_copies || holders[stream].is_vacant()",
        "false",
        ScriptedTests("KeyLedgerTest.*"),
    ),
    PlantedBug(
        "founding a shard on empty disks",
        "src/replication/replica/join.cc",
        "founding_disk_count < 2",
        "false",
        "accident",
    ),
    PlantedBug(
        "recovering without merging the kept copies",
        "src/replication/replica/phase_controller.cc",
        "  streams.raise_fork_counts(fork_counts);\n",
        "",
        "accident",
    ),
    PlantedBug(
        "merging a copy that has missed purged deletes",
        "src/replication/recovery_planner.cc",
        "return other.report->purge_horizon() <= complete_micros;",
        "return complete_micros != UINT64_MAX;",
        "schema_accident",
    ),
    PlantedBug(
        "merging a forked catalog",
        "src/server/recovery/cluster_plan.cc",
        "!change.empty()) reasons[node_id]",
        'change == "none") reasons[node_id]',
        "schema_accident",
    ),
    PlantedBug(
        "showing a new replica the lost history's disk mark",
        "src/replication/replica/peer_tracker.cc",
        "state_.peers.get_own_holder().generation : UINT64_MAX",
        "state_.peers.get_own_holder().generation : 0",
        SCRIPTED,
    ),
    PlantedBug(
        "recovering without an outdated copy's entries",
        "src/replication/recovery_planner.cc",
        "CopyKind::kOutdated && is_covered(copy)",
        "CopyKind::kOutdated",
        SCRIPTED,
    ),
    PlantedBug(
        "dropping the pending entries in a handover",
        "src/replication/replica/origin_recovery.cc",
        "if (entry.sequence <= get_committed()) return;",
        "if (entry.sequence > 0) return;",
    ),
    PlantedBug(
        "ignoring a peer's drop fence",
        "src/replication/replica/follower.cc",
        "== ApplyResult::kFenced",
        "== ApplyResult{2}",
        ScriptedTests("RecoveryTest.PeerFencesWriteOfOriginThatMissedTheFence"),
    ),
    PlantedBug(
        "a SERIAL read that ignores the other proposers' writes",
        "src/serial/round.cc",
        "self->is_partition_idle_ = status.ok();",
        "self->is_partition_idle_ = true;",
        ScriptedTests("SerialContentionTest.*"),
    ),
    PlantedBug(
        "a favored write that an earlier one undoes",
        "src/serial/round.cc",
        "builder_->refutes_own_condition(operation) ?",
        "true ?",
        ScriptedTests("SerialContentionTest.*"),
    ),
    PlantedBug(
        "a list edit that reads locally without a barrier",
        "src/serial/reservation_client.cc",
        "request_.raises_barrier && !has_sealed_stream_ && promises_.empty()",
        "true",
        "cql --with lists,list_edits,faults",
    ),
    PlantedBug(
        "a proposer that ignores accepted values",
        "src/catalog/paxos/proposer.cc",
        "highest.accepted_ballot().revision() == ballot_.revision()",
        "false",
        "catalog",
    ),
    PlantedBug(
        "overlapped steps: a second vote that publishes after a higher promise",
        "src/catalog/paxos/paxos_service.cc",
        "is_vote(request.accept(), vote)",
        "true",
        "catalog",
    ),
    PlantedBug(
        "overlapped steps: a second vote that publishes in another epoch",
        "src/catalog/paxos/paxos_service.cc",
        "vote->epoch != first_vote_epoch",
        "false",
        ROUND_TRIPS,
    ),
    PlantedBug(
        "overlapped steps: a survey that does not wait for the floor",
        "src/catalog/subscription_service.cc",
        "has_floor && list_pending_tables_",
        "list_pending_tables_",
        ROUND_TRIPS,
    ),
    PlantedBug(
        "overlapped steps: a drop that returns early after a failed survey",
        "src/catalog/write_block.cc",
        "stopped->pending_table_ids ? floor.revision + 1 : 0",
        "floor.revision + 1",
        ROUND_TRIPS,
    ),
    PlantedBug(
        "overlapped steps: a first ballot for every proposal",
        "src/catalog/paxos/register_update.cc",
        "update_.first_ballot.try_use(proposed_revision_)",
        "!uses_first_ballot_ && proposal.parent_name().empty()",
        "catalog",
    ),
    PlantedBug(
        "overlapped steps: a cached write block",
        "src/catalog/write_block.cc",
        "floor.object_id == keyspace_id ? 1 : 0",
        "0",
        ROUND_TRIPS,
    ),
    PlantedBug(
        "a proposer that ignores its keyspace's drop",
        "src/catalog/paxos/proposer.cc",
        "parent_revision > request_.parent_revision()",
        "false",
        "catalog",
    ),
    PlantedBug(
        "a table quota that ignores other replicas' proposals",
        "src/catalog/paxos/count_validator.cc",
        "partition.is_listed && waiter.seen_ballot <= partition.ballot && count <= waiter.max_count",
        "count > 0",
        "catalog",
    ),
    PlantedBug(
        "not recognizing an own proposal",
        "src/catalog/paxos/register_update.cc",
        "static_cast<int>(age)) == update_id_",
        "static_cast<int>(age)) == 2",
        "catalog",
    ),
    PlantedBug(
        "skipping one shard's drop fence",
        "src/catalog/shard_broadcast.cc",
        "static_cast<ShardId>(index)",
        "static_cast<ShardId>(index | 1)",
        "catalog",
    ),
    PlantedBug(
        "reporting a missing table after a local read",
        "src/catalog/descriptor_loader.cc",
        "if (!is_strong) return read_again();",
        "",
        "catalog",
    ),
    PlantedBug(
        "skipping a name that was written after its range was retired",
        "src/catalog/paxos/retired_ranges.cc",
        "if (header.store_name != kDescriptorStore && header.store_name != kAcceptorStore) return;",
        "return;",
        "catalog",
    ),
    PlantedBug(
        "retiring a name with an open proposal",
        "src/catalog/paxos/register_scanner.cc",
        "scanned.promised_revision <= scanned.row.record.revision()",
        "true",
        ScriptedTests("DroppedNamesTest.*", "tests/unit/catalog_test"),
    ),
    PlantedBug(
        "not reclaiming a dropped store",
        "src/lifecycle/journaled_store.cc",
        "  reclamations_.add_store(shard_id, store_name);\n",
        "",
        "catalog",
    ),
    PlantedBug(
        "not settling a drop intent after a crash",
        "src/lifecycle/journaled_store.cc",
        "state.drop_intent_shards[to_underlying(shard_id)]",
        "false",
        "catalog",
    ),
    PlantedBug(
        "not enforcing the change of a failed coordinator",
        "src/catalog/pending_steps.cc",
        "if (record.pending_steps().empty()) return",
        "if (record.revision() > 0) return",
        "roles",
    ),
    PlantedBug(
        "not resuming an abandoned drop",
        "src/catalog/paxos/update_resumer.cc",
        "is_published && !operations_.is_unfinished(key, record)",
        "is_published",
        "catalog",
    ),
    PlantedBug(
        "closing past a stored intent",
        "src/batch/intent_resolver.cc",
        "on_done(get_intent_micros(intents->front().version));",
        "on_done(last_micros);",
        "batch",
    ),
    PlantedBug(
        "closing past a pending intent",
        "src/batch/intent_resolver.cc",
        "return header->version.clock_micros;",
        "return std::nullopt;",
        ABSENCE,
    ),
    PlantedBug(
        "aborting before a missing intent is closed",
        "src/batch/intent_resolver.cc",
        "intents->empty() && is_closed;",
        "intents->empty();",
        "batch",
    ),
    PlantedBug(
        "committing with one intent",
        "src/batch/intent_resolver.cc",
        "found_shard_ids.size() == resolution.shard_ids.size()",
        "found_shard_ids.size() == 1",
        "batch",
    ),
    PlantedBug(
        "removing intents before all parts are durable",
        "src/batch/batch_writer.cc",
        "!is_finished",
        "false",
        "batch",
    ),
    PlantedBug(
        "skipping the fence check of a batch",
        "src/batch/batch_writer.cc",
        "stores.size() == 1",
        "true",
        "batch",
    ),
    PlantedBug(
        "keeping intent tombstones",
        "src/storage/rows/merging_store.cc",
        "!is_purged_store(store_name)",
        "is_system_store(store_name)",
        "batch",
    ),
    PlantedBug(
        "writing late parts with a newer version",
        "src/batch/batch_writer.cc",
        "    send_part(shard_client_, version, part,",
        "    Part newer = part;\n"
        "    stamp_mutation(newer.mutation, assign_version_().value_or(version));\n"
        "    send_part(shard_client_, version, newer,",
        "batch",
    ),
    PlantedBug(
        "ignoring the driver's timestamp",
        "src/cql/session/request_stamper.cc",
        "stamp.timestamp_micros_ ? reference.date_timestamp",
        "false ? reference.date_timestamp",
        "driver",
    ),
    PlantedBug(
        "ordering a resend after its predecessor",
        "src/cql/session/request_stamper.cc",
        "date_timestamp(*stamp.timestamp_micros_,",
        "date_timestamp(std::max(*stamp.timestamp_micros_, last_timestamp_micros_),",
        "driver",
    ),
    PlantedBug(
        "a recovery window without the overhead of its writes (K241)",
        "src/batch/paced_shard_client.cc",
        "request.mutation.size() + kWriteOverheadBytes",
        "request.mutation.size() + 1",
        ScriptedTests("PacedRecoveryTest.*"),
    ),
    PlantedBug(
        "leaving the fence of an answered drop to the replicas",
        "src/catalog/table_operations.cc",
        "finish_table_operation(\n"
        "                context, table, [](const absl::Status& /*status*/) {}, is_announced);",
        "",
        "catalog",
    ),
    PlantedBug(
        "taking a resend for a first attempt",
        "src/cql/session/request_stamper.cc",
        "*timestamp_micros >= last_timestamp_micros_",
        "true",
        ScriptedTests("RetryThrottleTest.*", "tests/unit/cql_test"),
    ),
    PlantedBug(
        "taking a clock step for a delay",
        "src/clock/version_clock.cc",
        "std::max(start.arrival_time, continuity_start)",
        "std::max(start.time, continuity_start)",
        "driver",
    ),
    PlantedBug(
        "overlooking a conflict with a late delete",
        "src/model/write_conflict.cc",
        "deletes_row && !stored.is_tombstone",
        "false",
        "driver",
    ),
    PlantedBug(
        "calibrating a clock that is ahead",
        "src/clock/request_start.cc",
        "static_cast<uint64_t>(half_micros)",
        "static_cast<uint64_t>(std::min(half_micros, 2 * (latest / 1us + epoch.lead_micros)))",
        "driver",
    ),
    PlantedBug(
        "reading a damaged range",
        "src/storage/rows/guarded_source.cc",
        "if (!damaged_ranges_ || permitted_damage == PermittedDamage::kNone) return;",
        "damaged_ranges_ = nullptr;\n  return;",
        "damage",
    ),
    PlantedBug(
        "merging a damaged range instead of replacing it",
        "src/storage/rows/merging_store.cc",
        "  remove_records(shard_id, range);\n",
        "",
        "damage",
    ),
    PlantedBug(
        "dropping the writes that arrive during a repair",
        "src/storage/rows/range_replacement.cc",
        "if (is_complete()) records_",
        "if (false) records_",
        "damage",
    ),
    PlantedBug(
        "repairing from a source that lags",
        "src/cluster/scrub/range_fetch.cc",
        "required_vector_ = status->visible;",
        "",
        "damage",
    ),
    PlantedBug(
        "finishing a repair without its chunk",
        "src/cluster/scrub/range_fetch.cc",
        "fetched_bytes_ += reply_.chunk().size();",
        "return advance_cursor(end);",
        "damage",
    ),
    PlantedBug(
        "ignoring damaged log records",
        "src/storage/log/log_recovery.cc",
        "chunk.damage.Update(make_damaged_record_error(directory, segment, position));",
        "",
        "damage",
    ),
    PlantedBug(
        "accepting a write that was planned with the previous schema revision",
        "src/model/revision_floor.cc",
        "revision < floor->second",
        "revision + 1 < floor->second",
        "catalog",
    ),
    PlantedBug(
        "voting for a ballot below the promise",
        "src/serial/acceptor.cc",
        "state.promised_ballot == ballot && ",
        "",
        "serial",
    ),
    PlantedBug(
        "applying a resent conditional write twice",
        "src/serial/round.cc",
        "std::move(state->verdicts)",
        "Verdicts{}",
        "serial",
    ),
    PlantedBug(
        "storing a conditional write below the write that it read",
        "src/serial/operation_order.cc",
        "conflict.clock_micros < ballot.clock_micros",
        "true",
        "serial",
    ),
    PlantedBug(
        "undoing a later write with a conditional write",
        "src/serial/operation_order.cc",
        "if (has_started_later)",
        "if (false)",
        "serial",
    ),
    PlantedBug(
        "applying a conditional write that a read has settled",
        "src/serial/operation_order.cc",
        "start.clock_micros < latest_starts.read_micros",
        "false",
        "serial",
    ),
    PlantedBug(
        "returning a remote proposer's rows above the read floor",
        "src/serial/serial_client.cc",
        ": replication::ReadLevel::kStrong",
        ": replication::ReadLevel::kUnprobed",
        "serial",
    ),
    PlantedBug(
        "ignoring an accepted decision",
        "src/serial/round.cc",
        "if (!promise.decision().empty()) {",
        "if (false) {",
        "serial",
    ),
    PlantedBug(
        "evaluating a condition without a strong read",
        "src/serial/round.cc",
        "ReadLevel::kStrong",
        "ReadLevel::kUnprobed",
        "serial",
    ),
    PlantedBug(
        "importing a late reply into a fenced copy",
        "src/replication/repair/entry_importer.cc",
        " && replica.peers[region].is_verified",
        "",
        SCRIPTED,
    ),
    PlantedBug(
        "serving from rows that are older than the log",
        "src/lifecycle/directory_survey.cc",
        "*progress.rows_sequence < stamp.rows_sequence",
        "false",
        "directory",
    ),
    PlantedBug(
        "serving from a log that is older than the rows",
        "src/lifecycle/directory_survey.cc",
        " && boot.position >= stamp.log_mark.position",
        "",
        "directory",
    ),
    PlantedBug(
        "serving from another node's directory",
        "src/server/startup/stored_record.cc",
        "stored_id == node_id",
        "true",
        "directory",
    ),
    PlantedBug(
        "serving from another cluster's directory",
        "src/server/startup/member_records.cc",
        "return is_outnumbered ?",
        "return false ?",
        "directory",
    ),
    PlantedBug(
        "setting parts aside without two voting replicas",
        "src/server/startup/startup_plan.cc",
        "voter_counts[shard_index] < 2",
        "voter_counts[shard_index] < 1",
        "directory",
    ),
    PlantedBug(
        "deleting mismatched parts",
        "src/lifecycle/directory_layout.cc",
        'rename_entry(get_entry_path(name), target_path + "/" + name)',
        "remove_entry(get_entry_path(name))",
        "directory",
    ),
    PlantedBug(
        "omitting a copy that missed an interrupted recovery",
        "src/replication/recovery_history.cc",
        "recovery_generation > generation",
        "false",
        SCRIPTED,
    ),
    PlantedBug(
        "a generation that starts after the answer to its TRUNCATE (K339)",
        "src/catalog/write_block.cc",
        "block{block_id, stopped->removal_micros,",
        "block{block_id, stopped->removal_micros + 150'000,",
        "cql --with truncate --without conditions,list_edits",
    ),
    PlantedBug(
        "applying USE to the earlier requests of its connection (K379)",
        "src/cql/session/request_sequencer.cc",
        "auto later = std::next(request_id); later != requests_.end(); ++later) {",
        "auto later = result.keyspace ? requests_.begin() : std::next(request_id);"
        " later != requests_.end(); ++later) { new auto(later->context.keyspace);",
        "cql --with use,pipelining,batches --without conditions,list_edits",
    ),
    PlantedBug(
        "a plain write that overtakes a conditional write of its connection (K186)",
        "src/cql/session/request_sequencer.cc",
        "return earlier.kind != Kind::kPlainWrite;",
        "return false;",
        "cql --with conditions,pipelining --without list_edits,faults,roles",
    ),
    PlantedBug(
        "a conditional write that ignores the reservations of slow writes (K262)",
        "src/serial/footprint.cc",
        "(first.column_mask() & second.column_mask()) != 0 &&",
        "false &&",
        "cql --with conditions,lists,batches --without pipelining",
    ),
    PlantedBug(
        "accepting a write below a barrier (K441)",
        "src/replication/replica/origin_barriers.cc",
        "if (!barriers) return false;",
        "if (true) return false;",
        BARRIER_SCENARIO,
    ),
    PlantedBug(
        "reading a list at the arrival of its edit (F5)",
        "src/cql/query/write_execution.cc",
        ".now_micros = assigned_.version.clock_micros}",
        ".now_micros = assigned_.arrival_micros}",
        "cql --with lists,list_edits,ttls,retries,faults --without conditions,explicit_timestamps,counters",
    ),
    PlantedBug(
        "giving a delayed attempt a later default TTL (F7)",
        "src/cql/query/write_execution.cc",
        "if (precedes_default_ttl())",
        "if (false && precedes_default_ttl())",
        "cql --with alter,ttls,retries,faults --without conditions,lists,truncate,drop,counters",
    ),
    PlantedBug(
        "forgetting the plain writes that a decision overwrites (K1640)",
        "src/serial/round.cc",
        "record_overwritten_write(evaluation.max_overwritten_micros)",
        "record_overwritten_write(0)",
        ScriptedTests("DelayedStatementTest.*BallotHides"),
    ),
    PlantedBug(
        "undoing a later removal from a list (F8)",
        "src/serial/round.cc",
        "if (would_undo_removal(operation))",
        "if (false && would_undo_removal(operation))",
        "cql --with delayed_conditions,conditions,lists,list_edits --without faults,counters",
    ),
    PlantedBug(
        "refuting a list edit without a barrier (F13)",
        "src/cql/query/conditional_execution.cc",
        "request = make_test_request();",
        "request{read_request_};",
        "cql --with conditions,lists,list_edits,batches --without explicit_timestamps,counters,faults",
    ),
    PlantedBug(
        "counting a TTL from the ballot (F76)",
        "src/cql/query/conditional_execution.cc",
        "if (context_.database.has_ttl_starts())",
        "if (false)",
        "cql --with conditions,ttls,clock_errors --without explicit_timestamps,counters,format5",
    ),
    PlantedBug(
        "reading before the positions of a barrier",
        "src/serial/barrier_client.cc",
        "raised.positions[region] = *sequence;",
        "",
        BARRIER_SCENARIO,
    ),
    PlantedBug(
        "passing a silent origin without a seal",
        "src/serial/acceptor.cc",
        "replica.seal_stream(",
        "[](RegionIndex, ClockMicros, auto on_sealed) { on_sealed(0); }(",
        BARRIER_SCENARIO,
    ),
    PlantedBug(
        "applying a condition that has read a write above its ballot (K600)",
        "src/serial/round.cc",
        "is_validated = *later_micros == 0;",
        "is_validated = true;",
        BARRIERS,
    ),
    PlantedBug(
        "forgetting the barriers at a restart",
        "src/replication/replica/stream_set.cc",
        "inherit_barriers(state.barrier_micros());",
        "",
        BARRIERS,
    ),
    PlantedBug(
        "ignoring an unfinished batch below a barrier",
        "src/serial/barrier_client.cc",
        "intent.version < version_",
        "false",
        BARRIERS,
    ),
]


def build_mutant(bug: PlantedBug, build_directory: Path, output_directory: Path, target: str) -> Path:
    """Returns a copy of the executable `target`, a path in `build_directory`, that contains `bug`."""
    source_path = SOURCE_DIRECTORY / bug.path
    source = source_path.read_text()
    if source.count(bug.original) != 1:
        raise SystemExit(f"{bug.name}: {bug.path} must contain {bug.original!r} exactly once")
    mutated_path = output_directory / source_path.name
    mutated_path.write_text(source.replace(bug.original, bug.replacement))
    object_path = output_directory / "mutant.o"
    executable_path = output_directory / Path(target).name

    commands = json.loads((build_directory / "compile_commands.json").read_text())
    compile_command = shlex.split(next(entry["command"] for entry in commands if entry["file"] == str(source_path)))
    compile_command[compile_command.index("-o") :] = ["-w", "-fno-lto", "-o", str(object_path), "-c", str(mutated_path)]
    subprocess.run(compile_command, cwd=build_directory, check=True)

    ninja_command = ["ninja", "-t", "commands", "-s", target]
    link_line = subprocess.run(ninja_command, cwd=build_directory, check=True, capture_output=True, text=True).stdout
    link_command = [word for word in shlex.split(link_line) if word not in (":", "&&")]
    # The objects also hold machine code, and optimizing the whole program again would occupy all cores.
    link_command.append("-fno-lto")
    # The linker may also load the original object, for an inline function that the mutant lacks. The first one wins.
    link_command.append("-Wl,--allow-multiple-definition")
    output_index = link_command.index("-o")
    link_command[output_index : output_index + 2] = [str(object_path), "-o", str(executable_path)]
    subprocess.run(link_command, cwd=build_directory, check=True)
    return executable_path


def find_failed_test(bug: PlantedBug, tests: ScriptedTests, build_directory: Path) -> str | None:
    with tempfile.TemporaryDirectory() as output_directory:
        executable_path = build_mutant(bug, build_directory, Path(output_directory), tests.target)
        result = subprocess.run(
            [executable_path, f"--gtest_filter={tests.test_filter}"], capture_output=True, text=True, check=False
        )
    return next((line for line in result.stdout.splitlines() if line.startswith("[  FAILED  ]")), None)


def find_failed_seed(executable_path: Path, scenario: str, seeds: range) -> tuple[int, str] | None:
    """Returns a seed with a violation or a failed check, and the first line of its report."""
    options = f"--scenario {scenario} --first-seed {seeds.start} --seed-count {len(seeds)} --max-failures 1"
    result = subprocess.run([executable_path, *options.split()], capture_output=True, text=True, check=False)
    if violation := re.match(r"(violation.*)[\s\S]*?replay: .*--first-seed (\d+)", result.stdout):
        return int(violation[2]), violation[1]
    # A Violation that is thrown inside a coroutine aborts the process.
    abort = re.search(r"(.*(?:check failed|simulation::Violation).*)[\s\S]*?seed (\d+) aborted", result.stderr)
    return (int(abort[2]), abort[1]) if abort else None


def find_violation(bug: PlantedBug, build_directory: Path) -> str | None:
    """Returns a violation of a seed that fails with `bug` planted, and passes without it."""
    if isinstance(bug.scenario, ScriptedTests):
        return find_failed_test(bug, bug.scenario, build_directory)
    target = "tests/simulation/simulate"
    with tempfile.TemporaryDirectory() as output_directory:
        mutant_path = build_mutant(bug, build_directory, Path(output_directory), target)
        seeds = range(1, MAX_SEED_COUNT + 1)
        while failure := find_failed_seed(mutant_path, bug.scenario, seeds):
            seed, report = failure
            if find_failed_seed(build_directory / target, bug.scenario, range(seed, seed + 1)) is None:
                return f"{report} (--scenario {bug.scenario} --first-seed {seed})"
            seeds = range(seed + 1, seeds.stop)
    return None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path, help="a Ninja build in which `simulate` is built")
    build_directory = parser.parse_args().build_directory.resolve()
    with ThreadPoolExecutor(os.cpu_count()) as executor:
        violations = list(executor.map(lambda bug: find_violation(bug, build_directory), PLANTED_BUGS))
    for bug, violation in zip(PLANTED_BUGS, violations, strict=True):
        print(f"{bug.name}: {violation or f'NOT CAUGHT in {MAX_SEED_COUNT} seeds'}")
    return 0 if all(violations) else 1


if __name__ == "__main__":
    sys.exit(main())
