#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"

namespace tidemark::storage {

// Holds the merged records of rows that one loop has read by primary key, with CLOCK eviction. Only rows of partitions
// without partition or range tombstones are cached, so an entry answers a read alone and purging cannot affect it.
class RowCache {
 public:
  explicit RowCache(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // The record is empty if the row is known to be absent. The view ends with the next change of the cache.
  std::optional<std::string_view> find_record(std::string_view key);

  // `record` is the merge of all writes to `key`, and its partition has no tombstone record.
  void insert_record(std::string_view key, std::string_view record);

  // Must follow every write of the loop.
  void merge_record(std::string_view key, std::string_view record) {
    if (!entries_.empty()) update_entry(key, record);
  }

  // Must follow every write of a partition or range tombstone. `key` is any key of the partition.
  void invalidate_partition(std::string_view key) { get_partition_invalidation_count(key) = ++invalidation_count_; }

  void invalidate_shard(ShardId shard_id) {
    shard_invalidation_counts_[to_underlying(shard_id)] = ++invalidation_count_;
  }

 private:
  static constexpr size_t kPartitionGroupCount = 4096;

  struct Entry {
    std::string bytes;                // The key, then the record.
    uint64_t invalidation_count = 0;  // At insertion. Zero: invalid.
    uint32_t key_bytes = 0;
    uint16_t unread_write_count = 0;
    bool is_referenced = false;

    [[nodiscard]] std::string_view get_record() const { return std::string_view(bytes).substr(key_bytes); }
  };

  Entry* find_entry(std::string_view key);
  void update_entry(std::string_view key, std::string_view record);
  void assign_bytes(Entry& entry, std::string_view key, std::string_view record);
  void evict_entries();
  uint64_t& get_partition_invalidation_count(std::string_view key);

  size_t capacity_bytes_;
  size_t size_bytes_ = 0;
  absl::flat_hash_map<size_t, Entry> entries_;  // By the hash of the key; a collision replaces the entry.
  std::deque<size_t> clock_;                    // Each key of `entries_` once.
  std::string merged_record_;

  // An entry is valid unless its invalidation_count is below that of its shard or of its partition's group.
  uint64_t invalidation_count_ = 1;
  std::array<uint64_t, kShardCount> shard_invalidation_counts_{};
  std::array<uint64_t, kPartitionGroupCount> partition_invalidation_counts_{};
};

}  // namespace tidemark::storage
