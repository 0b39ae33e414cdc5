#include "storage/engine/merge_queue.h"

#include <algorithm>
#include <span>
#include <utility>

namespace tidemark::storage {

size_t MergeQueue::add_merge(WriteBuffer& buffer, std::string_view key, std::string_view record,
                             const RecordCoverage& coverage) {
  const size_t hash = WriteBuffer::hash_key(key);
  // Merges commute, so this one may overtake those in the queue.
  if (key.size() + record.size() > kMaxMergeBytes) return buffer.merge_record(hash, key, record, coverage);
  const auto copy_bytes = [this](std::string_view source) {
    char* const destination = bytes_.data() + std::exchange(size_bytes_, size_bytes_ + source.size());
    std::copy(source.begin(), source.end(), destination);
    return std::string_view(destination, source.size());
  };
  __builtin_prefetch(&buffer);
  merges_[merge_count_++] = {&buffer, hash, copy_bytes(key), copy_bytes(record), coverage};
  return merge_count_ == kMaxMergeCount ? run_merges() : 0;
}

size_t MergeQueue::run_merges() {
  const std::span<const Merge> merges(merges_.data(), std::exchange(merge_count_, 0));
  size_bytes_ = 0;
  for (const Merge& merge : merges) merge.buffer->prefetch_slot(merge.hash);
  std::array<const WriteBuffer::Row*, kMaxMergeCount> rows;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  for (size_t index = 0; index < merges.size(); ++index)
    rows[index] = merges[index].buffer->prefetch_row(merges[index].hash);
  for (size_t index = 0; index < merges.size(); ++index) {
    const Merge& merge = merges[index];
    if (rows[index] != nullptr) WriteBuffer::prefetch_record(*rows[index], merge.record.size(), merge.coverage);
  }
  size_t growth_bytes = 0;
  for (const Merge& merge : merges)
    growth_bytes += merge.buffer->merge_record(merge.hash, merge.key, merge.record, merge.coverage);
  return growth_bytes;
}

}  // namespace tidemark::storage
