#include "replication/disk_evidence.h"

#include <algorithm>

#include "base/check.h"

namespace tidemark::replication {

DiskEvidence::DiskEvidence(BootRecord& record, uint64_t directory_id, uint64_t disk_id, const Log& log)
    : record_(record), disk_id_(disk_id) {
  const bool is_same_disk = record.directory_id == directory_id && record.disk_id == disk_id;
  if (!is_same_disk || !log.contains_mark({record.boot_id, record.position})) {
    std::fill(record.is_current.begin(), record.is_current.end(), false);
    record.lost_tail_position = is_same_disk ? log.get_end_position() : 0;
  }
  record.directory_id = directory_id;
  record.disk_id = disk_id;
  record.position = log.get_end_position();
  record.boot_id = log.get_boot_id();
}

bool DiskEvidence::is_current(ShardId shard_id) const {
  const size_t index = to_underlying(shard_id);
  return has_token_[index] || (record_.is_current[index] && record_.token_holder_ids[0] == NodeId{});
}

std::optional<LogPosition> DiskEvidence::get_lost_tail_position() const {
  return record_.lost_tail_position != 0 ? std::optional(record_.lost_tail_position) : std::nullopt;
}

void DiskEvidence::set_current(ShardId shard_id, bool is_current) {
  record_.is_current[to_underlying(shard_id)] = is_current;
}

void DiskEvidence::record_position(LogPosition position) {
  LogPosition recorded = record_.position;
  while (recorded < position && !record_.position.compare_exchange_weak(recorded, position)) {
  }
}

std::vector<ShardId> DiskEvidence::issue_token(const std::vector<NodeId>& holder_ids) {
  TIDEMARK_CHECK(!holder_ids.empty() && holder_ids.size() <= kMaxTokenHolderCount, "holder_count={}",
                 holder_ids.size());
  std::vector<ShardId> shard_ids;
  for (size_t index = 0; index < kShardCount; ++index) {
    if (record_.is_current[index]) shard_ids.push_back(static_cast<ShardId>(index));
  }
  for (size_t index = 0; index < kMaxTokenHolderCount; ++index) {
    record_.token_holder_ids[index] = index < holder_ids.size() ? holder_ids[index] : NodeId{};
  }
  return shard_ids;
}

void DiskEvidence::record_revocation(NodeId holder_id) {
  auto& holder_ids = record_.token_holder_ids;
  if (std::find(holder_ids.begin(), holder_ids.end(), holder_id) == holder_ids.end()) return;
  std::fill(holder_ids.begin(), holder_ids.end(), NodeId{});
}

}  // namespace tidemark::replication
