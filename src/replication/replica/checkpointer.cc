#include "replication/replica/checkpointer.h"

#include <algorithm>
#include <vector>

#include "replication/replica/replica_state.h"
#include "replication/write_timeouts.h"

namespace tidemark::replication {
namespace {

constexpr uint64_t kCyclesPerLogSummary = 4;
constexpr uint64_t kCyclesPerEntryCopy = 20;

// A removal deletes the checkpoint, so the log record that announced it is kept until it has finished. A join must not
// become durable through a checkpoint, which lacks the inherited pending entries.
bool is_in_transition(const ReplicaState* replica) {
  return replica != nullptr && (replica->lifecycle.is_removing() || replica->lifecycle.is_changing_holder());
}

// After a crash, only the damaged record shows that the replica needs a LogRepair, or that the entries of a joining
// replica's own stream may be uncommitted.
bool is_repairing_log(const ReplicaState* replica) {
  if (replica == nullptr || !replica->streams.is_log_damaged()) return false;
  const ReplicaPhase phase = replica->lifecycle.get_phase();
  const RegionIndex region = replica->context.region;
  return phase == ReplicaPhase::kVerifying ||
         (phase == ReplicaPhase::kJoining &&
          replica->streams.get_logged()[region] > replica->streams.get_committed()[region]);
}

// A purge meanwhile would give a tombstone to only some of the replicas.
bool is_merging_fork(const ReplicaState& replica) {
  return std::ranges::any_of(get_other_regions(replica.context.region), [&](RegionIndex region) {
    const Peer& peer = replica.peers[region];
    return peer.boot_id != 0 && peer.fork_counts != replica.streams.get_fork_counts();
  });
}

// A chunk in flight may hold data under a tombstone that a later horizon would purge.
bool may_purge(const ReplicaState* replica) {
  return replica != nullptr && replica->lifecycle.is_active() && !replica->snapshot_demand.has_transfer() &&
         !is_merging_fork(*replica);
}

}  // namespace

void Checkpointer::run_cycle() {
  if (std::any_of(context_.replicas.begin(), context_.replicas.end(), is_in_transition)) return;
  // The checkpoint with a horizon precedes the purge.
  for (ReplicaState* replica : context_.replicas) {
    if (!may_purge(replica)) continue;
    const ClockMicros horizon = replica->get_purge_horizon();
    if (horizon > replica->max_purge_horizon) replica->request_checkpoint();
    replica->max_purge_horizon = std::max(replica->max_purge_horizon, horizon);
  }
  store_checkpoints();
  if (++cycle_count_ % kCyclesPerLogSummary == 0) log_summaries();
  if (std::none_of(context_.replicas.begin(), context_.replicas.end(), is_repairing_log)) release_log();
  for (const ReplicaState* replica : context_.replicas) {
    if (!may_purge(replica)) continue;
    const ClockMicros delay_micros = to_micros(context_.options.purge_delay);
    context_.store.set_purge_horizon(replica->shard_id,
                                     std::max(replica->get_purge_horizon(), delay_micros) - delay_micros);
  }
}

void Checkpointer::store_checkpoints() {
  const LogPosition position = context_.log_writer.get_completed_position();
  std::vector<Task> completions;
  for (ReplicaState* replica : context_.replicas) {
    if (replica == nullptr || !replica->exists() || !replica->take_checkpoint_request()) continue;
    context_.store.put_checkpoint(replica->shard_id, replica->capture_state().SerializeAsString());
    completions.emplace_back(replica->lifetime.guard_callback(
        [replica, applied = replica->streams.get_applied(), closed_micros = replica->get_closed_micros()] {
          replica->streams.record_flush(applied, closed_micros);
        }));
  }
  if (completions.empty()) {
    if (unflushed_cycle_count_ == 0) flushed_position_ = position;
    return;
  }
  ++unflushed_cycle_count_;
  context_.store.wait_for_flush(FlushUrgency::kLazy, [this, position, completions = std::move(completions)]() mutable {
    --unflushed_cycle_count_;
    flushed_position_ = std::max(flushed_position_, position);
    for (Task& completion : completions) completion();
  });
}

void Checkpointer::log_summaries() {
  for (ReplicaState* replica : context_.replicas) {
    if (replica == nullptr || !replica->lifecycle.is_active()) continue;
    const Vector committed = replica->streams.get_committed();
    if (committed == replica->streams.get_flushed_applied()) continue;
    proto::ShardState record;
    store_vector(committed, record.mutable_visible());
    record.set_is_periodic_summary(true);
    context_.log_writer.append_record(RecordType::kState, replica->shard_id, record,
                                      [](LogPosition, std::string_view) {});
  }
}

void Checkpointer::release_log() {
  const LogPosition end_position = context_.log.get_end_position();
  // A log that is retained for a dead peer must not fill the disk.
  const uint64_t cap_bytes = context_.log.is_space_low() ? 0 : context_.options.log_cap_bytes;
  // The backlogs hold the same entries in less space, so the log yields to them.
  const uint64_t backlog_bytes = std::min(cap_bytes, context_.log.get_scratch_space().get_size_bytes());
  const LogPosition cap_position = end_position - std::min(end_position, cap_bytes - backlog_bytes);
  LogPosition needed_position = flushed_position_;
  std::vector<EntryCopier::Candidate> candidates;
  for (ReplicaState* replica : context_.replicas) {
    if (replica == nullptr || !replica->exists()) continue;
    LogPosition unflushed_position = end_position;
    for (RegionIndex stream = 0; stream < kReplicaCount; ++stream) {
      LogIndex& index = replica->streams.get_archive(stream).get_log_index();
      index.trim_before(context_.log.get_begin_position());
      Sequence peers_applied = replica->is_outgoing() ? 0 : UINT64_MAX;
      for (const RegionIndex region : get_other_regions(context_.region)) {
        if (!replica->peers.get_holder(region).is_evicted())
          peers_applied = std::min(peers_applied, replica->peers[region].applied[stream]);
      }
      unflushed_position = std::min(
          unflushed_position, index.find_start(replica->streams.get_flushed_applied()[stream]).value_or(end_position));
      needed_position =
          std::min(needed_position, std::max(cap_position, index.find_start(peers_applied).value_or(end_position)));
    }
    unflushed_position = std::max(unflushed_position, entry_copier_.get_copied_position(replica->shard_id));
    needed_position = std::min(needed_position, unflushed_position);
    if (unflushed_position < std::min(cap_position, flushed_position_))
      candidates.push_back({replica->shard_id, unflushed_position});
  }
  if (cycle_count_ % kCyclesPerEntryCopy == 0) entry_copier_.start_pass(candidates, cap_position);
  context_.log.release_before(needed_position);
}

}  // namespace tidemark::replication
