#include "replication/repair/entry_importer.h"

#include "base/check.h"

namespace tidemark::replication {
namespace {

// Applying a slice occupies the loop. One slice is synced while the previous one is applied.
constexpr size_t kSliceBytes = size_t{128} << 10;
constexpr size_t kMaxLoggingSliceCount = 2;

// The pause before each slice while the store is congested. Some progress remains, whatever the live load.
constexpr Duration kCongestionPause = std::chrono::milliseconds(20);

// A late reply may answer an earlier boot on another disk. Only the source's status tells a restarted copy whether a
// recovery has fenced it, after which further entries would make it seem conflicting.
bool can_import_from(const ReplicaState& replica, NodeId source_id) {
  if (replica.lifecycle.get_phase() != ReplicaPhase::kVerifying) return replica.lifecycle.can_catch_up();
  for (RegionIndex region = 0; region < kReplicaCount; ++region) {
    if (replica.peers.get_holder(region).node_id == source_id && replica.peers[region].is_verified) return true;
  }
  return false;
}

}  // namespace

void EntryImporter::import_records(NodeId source_id, std::string records, Task on_applied) {
  imports_.push_back({.source_id = source_id, .records = std::move(records), .on_applied = std::move(on_applied)});
  schedule_slice();
}

void EntryImporter::schedule_slice() {
  if (imports_.empty() || logging_slices_.size() >= kMaxLoggingSliceCount || std::exchange(is_slice_scheduled_, true)) {
    return;
  }
  Task run_slice = [this] {
    if (!context_.is_disk_overloaded()) log_slice();
    is_slice_scheduled_ = false;
    schedule_slice();
  };
  if (context_.is_disk_overloaded() || context_.store.is_congested()) {
    context_.scheduler.schedule_task(kCongestionPause, std::move(run_slice));
  } else {
    context_.scheduler.defer_task(std::move(run_slice));
  }
}

void EntryImporter::log_slice() {
  std::vector<Task> completions;
  bool has_entries = false;
  for (size_t slice_bytes = 0; !imports_.empty() && slice_bytes < kSliceBytes;) {
    Import& import = imports_.front();
    ByteReader reader(std::string_view(import.records).substr(import.offset));
    ShardRecord record;
    decode_value(reader, record);
    slice_bytes += record.body.size();
    if (ReplicaState* replica = reader.is_ok() ? find_replica_lacking(import.source_id, record) : nullptr) {
      has_entries = true;
      context_.log_writer.append_record(record, [replica](LogPosition position, std::string_view body) {
        Entry entry;
        TIDEMARK_CHECK(decode_body(body, entry), "cannot decode the entry logged at position={}", position);
        replica->streams.index_entry(entry, position);
        replica->streams.apply_entry(entry);
      });
    }
    import.offset = import.records.size() - reader.get_remaining().size();
    if (reader.is_ok() && !reader.is_at_end()) continue;
    context_.transfer_windows[import.source_id].record_import(context_.scheduler.get_time(), import.records.size());
    completions.push_back(std::move(import.on_applied));
    imports_.pop_front();
  }
  if (has_entries) {
    logging_slices_.emplace_back();
    context_.log_writer.call_when_durable([this] { finish_slice(); });
  }
  for (Task& completion : completions) {
    logging_slices_.empty() ? completion() : logging_slices_.back().push_back(std::move(completion));
  }
}

void EntryImporter::finish_slice() {
  std::vector<Task> completions = std::move(logging_slices_.front());
  logging_slices_.pop_front();
  schedule_slice();
  for (Task& completion : completions) completion();
}

ReplicaState* EntryImporter::find_replica_lacking(NodeId source_id, const ShardRecord& record) const {
  ReplicaState* replica = context_.replicas[to_underlying(record.shard_id)];
  CatchUpEntry received;
  const Entry& entry = received.entry;
  if (replica == nullptr || !can_import_from(*replica, source_id) || record.type != RecordType::kEntry ||
      !decode_body(record.body, received) || !entry.is_valid() ||
      (entry.stream == context_.region && replica->lifecycle.is_joined() &&
       !replica->streams.is_fetching_own_entries()) ||
      replica->streams[entry.stream].get_applied().contains(entry.sequence)) {
    return nullptr;
  }
  const bool is_fenced = received.pending_term && (*received.pending_term < replica->seals[entry.stream].term ||
                                                   !replica->can_import_pending_entries());
  return is_fenced ? nullptr : replica;
}

}  // namespace tidemark::replication
