#include "replication/repair/log_filter.h"

#include <spdlog/spdlog.h>

#include "replication/replica/replica_state.h"

namespace tidemark::replication {

void LogFilter::add_range(ShardId shard_id, RegionIndex stream, SequenceRange range) {
  selections_[to_underlying(shard_id)][stream] = {range};
  ++open_range_count_;
}

bool LogFilter::visit_entries(const absl::StatusOr<LogChunk>& chunk, Visitor visit) {
  if (!chunk.ok()) {
    spdlog::warn("catch-up cannot read the log: {}", chunk.status().ToString());
    if (absl::IsDataLoss(chunk.status())) context_.stop_for_lost_disk(chunk.status().ToString());
    return false;
  }
  if (!chunk->damage.ok()) {
    spdlog::warn("catch-up skips damaged log records: {}", std::string(chunk->damage.message()));
    context_.store.wait_for_flush(FlushUrgency::kImmediate, [] {});  // The memory still holds their entries.
  }
  for (const LogBatch& batch : chunk->batches) {
    if (!visit_records(batch.data,
                       [&](const ShardRecord& record) { return visit_record(record, batch.position, visit); })) {
      context_.stop_for_lost_disk(fmt::format("the log batch at position {} is malformed", batch.position));
      return false;
    }
  }
  return true;
}

bool LogFilter::visit_record(const ShardRecord& record, LogPosition position, Visitor visit) {
  if (!is_entry_record(record.type)) return true;
  Entry entry;
  if (!decode_body(record.body, entry) || entry.stream >= kReplicaCount) return false;
  auto& [range, has_last_entry] = selections_[to_underlying(record.shard_id)][entry.stream];
  if (!entry.overlaps_range(range)) return true;
  if (!entry.is_valid()) return false;
  // A removed replica's entries may have been pending, and a pending entry is sent only on explicit request.
  const ReplicaState& replica = *context_.replicas[to_underlying(record.shard_id)];
  const Stream& stream = replica.streams[entry.stream];
  const bool is_own = entry.stream == context_.region;
  const bool is_requested_pending = replica.lifecycle.is_replicating() && is_own && entry.sequence <= range.through &&
                                    entry.sequence > stream.get_applied().get_prefix_end() &&
                                    !replica.seals.is_voided(entry.sequence);
  const bool is_applied = record.type == RecordType::kEntry && !is_own ? stream.get_applied().contains(entry.sequence)
                                                                       : stream.has_entry(entry.sequence);
  const bool is_committed = is_applied || replica.streams.get_held_entries(entry.stream).contains_entry(entry.sequence);
  if (position < replica.lifecycle.get_start_position() || (!is_requested_pending && !is_committed)) {
    return true;
  }
  // A LogRepair may have logged the entry again, as a longer jump.
  const auto jump = stream.get_jumps().find(entry.sequence);
  if (jump != stream.get_jumps().end() && jump->second < entry.get_previous()) return true;
  visit(record.shard_id,
        {entry, is_committed ? std::nullopt : std::optional(replica.seals.get_durable_record(entry.stream).term)});
  if (entry.sequence >= range.through && !std::exchange(has_last_entry, true)) --open_range_count_;
  return true;
}

}  // namespace tidemark::replication
