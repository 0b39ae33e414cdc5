#include "replication/replica/entry_copier.h"

#include "replication/replica/origin.h"
#include "replication/replica/replica_state.h"

namespace tidemark::replication {
namespace {

// Filtering one read occupies the loop.
constexpr size_t kMaxReadBytes = size_t{256} << 10;

// Whether each durable entry of the replica is applied, pending or unconfirmed, and each applied prefix is flushed.
bool is_settled(const ReplicaState& replica) {
  const StreamSet& streams = replica.streams;
  for (RegionIndex stream = 0; stream < kReplicaCount; ++stream) {
    if (!streams.get_held_entries(stream).is_empty()) return false;
  }
  // A restarted replica stays in kVerifying while it has no peer. The replay has restored its uncommitted entries.
  const bool is_verifying = replica.lifecycle.get_phase() == ReplicaPhase::kVerifying;
  // A replay would take a copy of the own stream for a pending entry.
  const bool has_own_gap = streams[replica.context.region].get_applied().has_gap();
  return (replica.lifecycle.is_replicating() || is_verifying) && !replica.lifecycle.is_removing() &&
         !replica.lifecycle.is_changing_holder() && !streams.is_fetching_own_entries() && !has_own_gap &&
         streams.get_applied() == streams.get_flushed_applied();
}

bool is_subset(const SequenceSet& subset, const SequenceSet& superset) {
  for (SequenceRange bounds{0, subset.get_max()};;) {
    const SequenceRange gap = superset.find_gap(bounds);
    if (gap.is_empty()) return true;
    if (subset.overlaps_range(gap.after, gap.through)) return false;
    bounds.after = gap.through;
  }
}

}  // namespace

void EntryCopier::start_pass(const std::vector<Candidate>& candidates, LogPosition cap_position) {
  if (pass_) return;
  pass_ = std::make_unique<Pass>(context_);
  pass_->start_position = context_.log_writer.get_completed_position();
  pass_->end_position = context_.log.get_end_position();
  const std::map<ShardId, Vector> previous_commits = std::exchange(previous_commits_, {});
  for (const auto& [shard_id, position] : candidates) {
    const ReplicaState& replica = *context_.replicas[to_underlying(shard_id)];
    const Vector committed = previous_commits_[shard_id] = replica.streams.get_committed();
    const auto previous = previous_commits.find(shard_id);
    // A replica that is catching up beside a quorum would invalidate its copies.
    const bool may_read =
        previous != previous_commits.end() && previous->second == committed && cap_position >= next_read_position_;
    if (is_settled(replica) && (may_read || committed == replica.streams.get_applied())) add_replica(replica, position);
  }
  pass_->read_position == UINT64_MAX ? finish_pass() : read_log();
}

void EntryCopier::add_replica(const ReplicaState& replica, LogPosition position) {
  Copy& copy = pass_->copies[replica.shard_id];
  copy.committed = replica.streams.get_committed();
  copy.replica_start = replica.lifecycle.get_start_position();
  for (RegionIndex stream = 0; stream < kReplicaCount; ++stream) {
    const SequenceRange range{replica.streams.get_flushed_applied()[stream], copy.committed[stream]};
    copy.covered[stream].add_range(0, range.after);
    if (range.is_empty()) continue;
    pass_->filter.add_range(replica.shard_id, stream, range);
    pass_->read_position = std::min(pass_->read_position, position);
  }
}

void EntryCopier::read_log() {
  context_.log.read_batches(pass_->read_position, kMaxReadBytes,
                            [this](const absl::StatusOr<LogChunk>& chunk) { handle_chunk(chunk); });
}

// A copy is logged as catch-up logs a committed entry, which a replay accepts at any position and more than once.
void EntryCopier::handle_chunk(const absl::StatusOr<LogChunk>& chunk) {
  bool has_copied = false;
  const bool is_read = pass_->filter.visit_entries(chunk, [&](ShardId shard_id, const CatchUpEntry& found) {
    const Entry& entry = found.entry;
    Copy& copy = pass_->copies.at(shard_id);
    ReplicaState* replica = find_unchanged_replica(shard_id, copy);
    if (replica == nullptr || copy.covered[entry.stream].contains(entry.sequence)) return;
    copy.covered[entry.stream].add_range(entry.get_previous(), entry.sequence);
    append_copy(RecordType::kEntry, *replica, entry);
    has_copied = true;
  });
  const bool needs_entries = std::ranges::any_of(pass_->copies, [this](const auto& element) {
    return find_unchanged_replica(element.first, element.second) != nullptr &&
           find_covered_replica(element.first, element.second) == nullptr;
  });
  const bool is_last = !is_read || !needs_entries || chunk->is_end || chunk->next_position >= pass_->end_position ||
                       context_.is_disk_overloaded();
  if (!is_last) pass_->read_position = chunk->next_position;
  Task continue_pass = [this, is_last] {
    if (!is_last) return read_log();
    next_read_position_ = 2 * context_.log.get_end_position() - pass_->start_position;
    finish_pass();
  };
  has_copied ? context_.log_writer.call_when_durable(std::move(continue_pass)) : continue_pass();
}

void EntryCopier::append_copy(RecordType type, ReplicaState& replica, const Entry& entry) {
  context_.log_writer.append_record(type, replica.shard_id, entry,
                                    [&replica](LogPosition position, std::string_view body) {
                                      replica.streams.index_entry(decode_logged_entry(body, position), position);
                                    });
}

void EntryCopier::finish_pass() {
  const std::unique_ptr<Pass> pass = std::move(pass_);
  for (auto& [shard_id, copy] : pass->copies) {
    ReplicaState* replica = find_covered_replica(shard_id, copy);
    if (replica == nullptr) continue;
    google::protobuf::RepeatedPtrField<std::string> entries;
    get_origin_(shard_id).export_pending(entries);
    for (const std::string& encoded : entries) {
      const Entry entry = decode_logged_entry(encoded, pass->start_position);
      append_copy(entry.stream == context_.region ? RecordType::kEntry : RecordType::kUnconfirmedEntry, *replica,
                  entry);
    }
    const bool has_gap = copy.committed != replica->streams.get_applied();
    // After progress, a replay could meet the record that commits an entry before the entry's copy.
    Task release_originals = [this, shard_id = shard_id, copy = std::move(copy), position = pass->start_position] {
      if (find_covered_replica(shard_id, copy) != nullptr) copied_positions_[to_underlying(shard_id)] = position;
    };
    if (!entries.empty()) {
      context_.log_writer.call_when_durable(std::move(release_originals));
    } else if (has_gap) {
      release_originals();
    }
  }
}

ReplicaState* EntryCopier::find_unchanged_replica(ShardId shard_id, const Copy& copy) const {
  ReplicaState* replica = context_.replicas[to_underlying(shard_id)];
  const bool is_unchanged = replica != nullptr && replica->lifecycle.get_start_position() == copy.replica_start &&
                            is_settled(*replica) && replica->streams.get_committed() == copy.committed;
  return is_unchanged ? replica : nullptr;
}

ReplicaState* EntryCopier::find_covered_replica(ShardId shard_id, const Copy& copy) const {
  ReplicaState* replica = find_unchanged_replica(shard_id, copy);
  for (RegionIndex stream = 0; replica != nullptr && stream < kReplicaCount; ++stream) {
    if (!is_subset(replica->streams[stream].get_applied(), copy.covered[stream])) return nullptr;
  }
  return replica;
}

}  // namespace tidemark::replication
