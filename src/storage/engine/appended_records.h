#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "model/record_summary.h"

namespace tidemark::storage {

// A few small records of one row that have not been merged yet. A record replaces one that it overwrites, so a row
// that the same statements update again and again needs no merge until it is read or stored. Does not own `data`.
struct AppendedRecords {
  // With the row's operand and its stored record, a read then has as many inputs as merge_records takes in one pass.
  static constexpr size_t kMaxCount = 6;
  static constexpr size_t kMaxRecordBytes = UINT8_MAX;
  static constexpr size_t kHeaderBytes = 1 + sizeof(RecordCoverage);  // The record's size, then its coverage.

  template <typename Visitor>
  void visit_records(Visitor visit_record) const {
    for (const char* entry = data; entry != data + size_bytes; entry += get_entry_size(entry))
      visit_record(std::string_view(entry + kHeaderBytes, entry + get_entry_size(entry)));
  }

  // Returns true if the list now holds `record`, or a record that overwrites it. Otherwise `record` must be added
  // elsewhere or with add_record, because a record that it overwrites may have been removed.
  [[nodiscard]] bool try_replace_record(std::string_view record, const RecordCoverage& coverage);

  // The capacity to which the list must move before add_record, or zero if it has room.
  [[nodiscard]] size_t get_needed_capacity(size_t record_bytes) const;
  void move_records(char* storage, size_t storage_bytes);

  // Requires count < kMaxCount and record.size() <= kMaxRecordBytes.
  void add_record(std::string_view record, const RecordCoverage& coverage);

  void clear_records() { size_bytes = count = 0; }

  static size_t get_entry_size(const char* entry) { return kHeaderBytes + static_cast<uint8_t>(*entry); }

  char* data = nullptr;
  uint16_t size_bytes = 0;
  uint16_t capacity_bytes = 0;
  uint16_t count = 0;
};

}  // namespace tidemark::storage
