#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "base/checksum.h"
#include "storage/engine/appended_records.h"

namespace tidemark::storage {

// Coalesces the recent writes of one shard, so that RocksDB receives each row once, in a sorted run. Writes use a hash
// table; the ordered index is brought up to date only for range reads. One thread calls the non-const methods.
// After the last merge_record any thread may call find_row and list_entries, and after update_order all const methods.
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
    // Calls `visit_record` for `operand` and each record that is appended to it.
    template <typename Visitor>
    void visit_latest_records(Visitor visit_record) const {
      visit_record(operand.get_record());
      appended.visit_records(visit_record);
    }
    // Also visits the larger operands.
    template <typename Visitor>
    void visit_records(Visitor visit_record) const {
      visit_latest_records(visit_record);
      for (const Operand* larger = operand.larger; larger != nullptr; larger = larger->larger)
        visit_record(larger->get_record());
    }

    std::string_view key;
    Operand operand;
    AppendedRecords appended;  // Empty unless `operand` is small.
  };

  // The 16 key bytes after the shard id decide most comparisons without a memory access.
  struct Entry {
    explicit Entry(const Row& target);
    bool operator<(const Entry& other) const {
      if (high != other.high) return high < other.high;
      return low != other.low ? low < other.low : row->key < other.row->key;
    }

    uint64_t high;
    uint64_t low;
    const Row* row;
  };

  using Iterator = absl::btree_set<Entry>::const_iterator;

  static size_t hash_key(std::string_view key) { return compute_checksum(key); }

  // `hash` is hash_key(key), and `record` is well-formed. `coverage` is that of `record`, or the default, which only
  // costs time. Returns by how much get_size_bytes has grown.
  size_t merge_record(size_t hash, std::string_view key, std::string_view record, const RecordCoverage& coverage);
  void merge_record(std::string_view key, std::string_view record) {
    insert_record(hash_key(key), key, record, summarize_record(record).coverage);
  }

  // The steps that bring what merge_record reads into the cache; each reads what the previous one fetched.
  void prefetch_slot(size_t hash) const;
  // Returns a row whose key has `hash`, or null.
  [[nodiscard]] const Row* prefetch_row(size_t hash) const;
  static void prefetch_record(const Row& row, size_t record_bytes, const RecordCoverage& coverage);

  // Returns row.operand with its appended records merged in. The result may point into `storage`.
  [[nodiscard]] static std::string_view merge_latest_records(const Row& row, std::string& storage);

  // Returns null if `key` is absent.
  [[nodiscard]] const Row* find_row(std::string_view key) const;

  // Returns all rows in key order.
  [[nodiscard]] std::vector<Entry> list_entries() const;

  void update_order();

  // Returns the first entry at or above `key`, which is in this shard, as of the last update_order.
  [[nodiscard]] Iterator find_lower_bound(std::string_view key) const;

  [[nodiscard]] size_t get_row_count() const { return entries_.size(); }
  [[nodiscard]] size_t get_size_bytes() const { return allocated_bytes_ + entries_.size() * kIndexBytesPerRow; }

 private:
  // The average over the three containers, with their unused capacity.
  static constexpr size_t kIndexBytesPerRow = 80;

  // The stored hash lets the table grow without reading the rows.
  struct Slot {
    // Without a row, it equals every slot of that hash.
    bool operator==(const Slot& other) const {
      return hash == other.hash && (row == nullptr || other.row == nullptr || row->key == other.row->key);
    }

    size_t hash;
    mutable Row* row;
  };

  struct SlotHash {
    size_t operator()(const Slot& slot) const { return slot.hash; }
  };

  void insert_record(size_t hash, std::string_view key, std::string_view record, const RecordCoverage& coverage);
  [[nodiscard]] bool try_append_record(Row& row, std::string_view record, const RecordCoverage& coverage);
  char* allocate_bytes(size_t size_bytes);
  void assign_record(Operand& operand, std::string_view record, size_t capacity_bytes);
  void merge_operand(Row& row, std::string_view record);

  absl::flat_hash_set<Slot, SlotHash> slots_;
  std::vector<Entry> entries_;                   // In insertion order.
  absl::btree_set<Entry> ordered_entries_;       // A prefix of `entries_`.
  std::vector<std::unique_ptr<char[]>> blocks_;  // NOLINT(modernize-avoid-c-arrays): uninitialized storage.
  char* free_begin_ = nullptr;
  size_t free_bytes_ = 0;
  size_t allocated_bytes_ = 0;
};

}  // namespace tidemark::storage
