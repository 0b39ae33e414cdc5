#include "replication/repair/backlog_keeper.h"

#include <algorithm>

namespace tidemark::replication {
namespace {

// A peer's report is up to one status interval old, and a shorter lag is cheap to serve from the log.
constexpr size_t kCyclesPerSample = 4;

// The time in which released segments are removed and the free space is measured again.
constexpr Duration kLogReleaseDelay = std::chrono::seconds(3);

// Filtering one read occupies the loop.
constexpr size_t kMaxReadBytes = size_t{256} << 10;

}  // namespace

void BacklogKeeper::run_cycle() {
  const bool is_sample_due = ++cycle_count_ % kCyclesPerSample == 0;
  const bool is_filling = fill_ != nullptr;
  update_discard_time();
  size_t index_bytes = 0;
  for (size_t shard_index = 0; shard_index < kShardCount; ++shard_index) {
    ReplicaState* replica = context_.replicas[shard_index];
    if (replica == nullptr) continue;
    replica->snapshot_readers.remove_silent_readers(context_.scheduler.get_time());
    if (is_sample_due)
      older_applied_[shard_index] = std::exchange(newer_applied_[shard_index], replica->streams.get_applied());
    for (RegionIndex stream = 0; stream < kReplicaCount; ++stream) {
      update_backlog(*replica, stream, !is_filling);
      if (const auto& backlog = replica->streams.get_archive(stream).get_backlog())
        index_bytes += backlog->get_index_bytes();
    }
  }
  index_bytes_ = index_bytes;
  if (fill_ && !is_filling) read_log();
}

void BacklogKeeper::update_backlog(ReplicaState& replica, RegionIndex stream, bool may_create) {
  EntryArchive& archive = replica.streams.get_archive(stream);
  bool& is_abandoned = is_abandoned_[to_underlying(replica.shard_id)][stream];
  const std::optional<Sequence> after = find_lagging_sequence(replica, stream);
  is_abandoned = after && (is_abandoned || (discard_time_ && context_.scheduler.get_time() >= *discard_time_));
  if (!after || is_abandoned) {
    archive.discard_backlog();
  } else if (archive.get_backlog()) {
    archive.get_backlog()->release_through(*after);
  } else if (may_create && has_space() && !replica.streams[stream].get_applied().has_gap()) {
    create_backlog(replica, stream, *after);
  }
}

void BacklogKeeper::update_discard_time() {
  if (has_space()) return discard_time_.reset();
  if (discard_time_) return;
  // On low space the log is no longer retained for peers. If it is the larger of the two, that may suffice.
  const bool is_log_larger = context_.log.get_end_position() - context_.log.get_begin_position() >
                             context_.log.get_scratch_space().get_size_bytes();
  discard_time_ = context_.scheduler.get_time() + (is_log_larger ? kLogReleaseDelay : Duration{});
}

bool BacklogKeeper::has_space() const {
  return !context_.log.is_space_low() && index_bytes_ < context_.options.max_transfer_bytes / 2 &&
         context_.log.get_scratch_space().get_size_bytes() < context_.options.log_cap_bytes;
}

std::optional<Sequence> BacklogKeeper::find_lagging_sequence(const ReplicaState& replica, RegionIndex stream) const {
  if (!replica.lifecycle.is_verified()) return std::nullopt;
  const EntryArchive& archive = replica.streams.get_archive(stream);
  std::optional<Sequence> lowest;
  const auto consider_sequence = [&](Sequence applied, bool is_unknown = false) {
    if (applied >= older_applied_[to_underlying(replica.shard_id)][stream]) return;
    if (is_unknown || archive.get_backlog_run().contains_successor(applied) ||
        archive.get_log_index().may_contain_successor(applied)) {
      lowest = std::min(applied, lowest.value_or(applied));
    }
  };
  for (const RegionIndex region : get_other_regions(context_.region)) {
    const Peer& peer = replica.peers[region];
    if (region != stream && !replica.peers.get_holder(region).is_evicted())
      consider_sequence(peer.applied[stream], /*is_unknown=*/peer.boot_id == 0);
  }
  replica.snapshot_readers.visit_sequences(stream, consider_sequence);
  return lowest;
}

void BacklogKeeper::create_backlog(ReplicaState& replica, RegionIndex stream, Sequence after) {
  EntryArchive& archive = replica.streams.get_archive(stream);
  const std::optional<LogPosition> position = archive.get_log_index().find_start(after);
  if (!position) return;
  archive.attach_backlog(
      std::make_shared<Backlog>(context_.log.get_scratch_space(), replica.shard_id, get_block_bytes()));
  if (!fill_) fill_ = std::make_unique<Fill>(context_);
  fill_->filter.add_range(replica.shard_id, stream, {after, replica.streams[stream].get_applied().get_prefix_end()});
  fill_->backlogs[to_underlying(replica.shard_id)][stream] = archive.get_backlog();
  fill_->position = std::min(fill_->position, *position);
  fill_->end_position = context_.log.get_end_position();
}

size_t BacklogKeeper::get_block_bytes() const {
  const auto replica_count = static_cast<size_t>(std::count_if(
      context_.replicas.begin(), context_.replicas.end(), [](auto* replica) { return replica && replica->exists(); }));
  // A reply consists of several blocks, and the blocks in memory share half of max_transfer_bytes.
  const size_t reply_bytes = context_.options.entry_reply_bytes;
  return std::clamp(context_.options.max_transfer_bytes / 2 / (kReplicaCount * replica_count), reply_bytes / 32,
                    reply_bytes / 4);
}

void BacklogKeeper::read_log() {
  context_.log.read_batches(fill_->position, kMaxReadBytes,
                            [this](const absl::StatusOr<LogChunk>& chunk) { handle_chunk(chunk); });
}

void BacklogKeeper::handle_chunk(const absl::StatusOr<LogChunk>& chunk) {
  const bool is_read = fill_->filter.visit_entries(chunk, [this](ShardId shard_id, const CatchUpEntry& found) {
    if (const auto backlog = fill_->backlogs[to_underlying(shard_id)][found.entry.stream].lock()) {
      backlog->add_old_entry(found.entry);
    }
  });
  std::vector<std::shared_ptr<Backlog>> backlogs;
  for (const auto& shard_backlogs : fill_->backlogs) {
    for (const std::weak_ptr<Backlog>& backlog : shard_backlogs) {
      if (!backlog.expired()) backlogs.push_back(backlog.lock());
    }
  }
  if (is_read && has_space() && !backlogs.empty() && !chunk->is_end && chunk->next_position < fill_->end_position) {
    fill_->position = chunk->next_position;
    return read_log();
  }
  for (const std::shared_ptr<Backlog>& backlog : backlogs) backlog->finish_old_entries();
  fill_.reset();
}

}  // namespace tidemark::replication
