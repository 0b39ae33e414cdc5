#include "storage/engine/damage_registry.h"

#include "base/bytes.h"
#include "base/status_macros.h"
#include "storage/rows/range_replacement.h"

namespace tidemark::storage {
namespace {

constexpr const char* kRangeFileName = "ranges";

}  // namespace

absl::Status DamageRegistry::load_ranges() {
  const std::string path = directory_ / kRangeFileName;
  const auto payload = convert_read_error(file_system_, path, read_checksummed_file(file_system_, path));
  if (absl::IsNotFound(payload.status())) return file_system_.remove_entry(directory_);
  if (absl::IsDataLoss(payload.status())) {
    add_ranges({{.start = "", .end = get_shard_range(static_cast<ShardId>(kShardCount - 1)).end}});
    return absl::OkStatus();
  }
  TIDEMARK_RETURN_IF_ERROR(payload.status());
  std::vector<KeyRange> ranges;
  for (ByteReader reader(*payload); !reader.is_at_end();) {
    ranges.push_back({.start = std::string(reader.read_sized()), .end = std::string(reader.read_sized())});
  }
  add_ranges(ranges);
  return absl::OkStatus();
}

void DamageRegistry::add_ranges(const std::vector<KeyRange>& ranges) {
  const MutexLock lock(mutex_);
  for (std::shared_ptr<const KeyRangeSet>* set : {&ranges_, &past_ranges_}) {
    auto copy = std::make_shared<KeyRangeSet>(**set);
    for (const KeyRange& range : ranges) add_shard_ranges(*copy, range);
    *set = std::move(copy);
  }
  ++addition_count_;
}

void DamageRegistry::remove_range(const KeyRange& range, uint64_t addition_count, uint64_t sequence) {
  const MutexLock lock(mutex_);
  if (addition_count != addition_count_) return;
  auto copy = std::make_shared<KeyRangeSet>(*ranges_);
  copy->remove_range(range);
  ranges_ = std::move(copy);
  last_repair_sequence_ = std::max(last_repair_sequence_, sequence);
}

absl::Status DamageRegistry::store_ranges() {
  const std::shared_ptr<const KeyRangeSet> ranges = get_ranges();
  if (!ranges) return file_system_.remove_entry(directory_);
  std::string payload;
  for (const KeyRange& range : ranges->list_ranges()) {
    append_sized(payload, range.start);
    append_sized(payload, range.end);
  }
  TIDEMARK_RETURN_IF_ERROR(file_system_.create_directory(directory_));
  TIDEMARK_RETURN_IF_ERROR(file_system_.sync_directory(directory_.parent_path()));
  return replace_file(file_system_, directory_, kRangeFileName, add_checksum(payload));
}

std::shared_ptr<const KeyRangeSet> DamageRegistry::get_locked_ranges(uint64_t sequence) const {
  const MutexLock lock(mutex_);
  const std::shared_ptr<const KeyRangeSet>& ranges = sequence < last_repair_sequence_ ? past_ranges_ : ranges_;
  return ranges->is_empty() ? nullptr : ranges;
}

}  // namespace tidemark::storage
