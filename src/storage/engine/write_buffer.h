#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

namespace tidemark::storage {

// Coalesces the recent writes of one shard in key order, so that RocksDB receives each row once, in a sorted run.
// One thread writes; once that has stopped, any thread may read.
class WriteBuffer {
 public:
  // A record to merge. A key has a list of them, because a small write does not rewrite a large record.
  struct Operand {
    char* data = nullptr;
    uint32_t size_bytes = 0;
    uint32_t capacity_bytes = 0;
    Operand* larger = nullptr;

    [[nodiscard]] std::string_view get_record() const { return {data, size_bytes}; }
  };

  struct Row {
    std::string_view key;
    Operand operand;
  };

  // The 16 key bytes after the shard id decide most comparisons without a memory access.
  struct Entry {
    Entry(Row& target, std::string_view key);
    bool operator<(const Entry& other) const {
      if (high != other.high) return high < other.high;
      return low != other.low ? low < other.low : row->key < other.row->key;
    }

    uint64_t high;
    uint64_t low;
    mutable Row* row;
  };

  using Iterator = absl::btree_set<Entry>::const_iterator;

  // `record` is well-formed.
  void merge_record(std::string_view key, std::string_view record);

  // Returns null if `key` is absent.
  [[nodiscard]] const Row* find_row(std::string_view key) const;

  // Returns the first entry at or above `key`, which is in this shard.
  [[nodiscard]] Iterator find_lower_bound(std::string_view key) const;

  [[nodiscard]] Iterator begin() const { return entries_.begin(); }
  [[nodiscard]] Iterator end() const { return entries_.end(); }

  [[nodiscard]] size_t get_size_bytes() const { return allocated_bytes_ + entries_.size() * sizeof(Entry) * 3 / 2; }

 private:
  char* allocate_bytes(size_t size_bytes);
  void assign_record(Operand& operand, std::string_view record, size_t capacity_bytes);
  void merge_operand(Operand& operand, std::string_view record);

  absl::btree_set<Entry> entries_;
  std::vector<std::unique_ptr<char[]>> blocks_;  // NOLINT(modernize-avoid-c-arrays): uninitialized storage.
  char* free_begin_ = nullptr;
  size_t free_bytes_ = 0;
  size_t allocated_bytes_ = 0;
};

}  // namespace tidemark::storage
