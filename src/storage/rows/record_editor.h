#pragma once

#include <absl/status/statusor.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "model/record_filter.h"
#include "storage/rows/record_source.h"

namespace tidemark::storage {

// Replaces everything that is stored for `key`.
struct RecordReplacement {
  std::string key;
  std::optional<std::string> record;  // Absent: removes the key.
  bool is_merged = false;             // `record` is merged with what is stored instead.
};

// Collects one atomic batch of changes to a shard, with their purge index entries. Nothing else may write to the shard
// between its reads and the write of the batch.
class RecordEditor {
 public:
  RecordEditor(RecordSource& source, ClockMicros purge_interval_micros)
      : source_(source), purge_interval_micros_(purge_interval_micros) {}

  // Does not show the collected changes.
  [[nodiscard]] RecordSource& get_source() const { return source_; }

  // Both show the collected changes. The views end with the next change of `key`, or with take_replacements.
  absl::StatusOr<std::string_view> get_record(std::string_view key);
  [[nodiscard]] std::string_view get_current_record(std::string_view key, std::string_view stored_record) const;

  // An empty `record` removes the key.
  void replace_record(std::string_view key, std::string record);
  void remove_record(std::string_view key) { replace_record(key, {}); }

  // Lists `key` in the purge index if `record` has something to purge.
  void index_record(std::string_view key, std::string_view record);
  void add_index_entry(std::string_view key, ClockMicros index_time);

  // Of all entries that were added, also to earlier batches; kNeverPurged if there is none.
  [[nodiscard]] ClockMicros get_first_index_time() const { return first_index_time_; }
  [[nodiscard]] size_t get_size_bytes() const { return size_bytes_; }

  // Returns the batch, in key order, and starts the next.
  std::vector<RecordReplacement> take_replacements();

 private:
  struct Entry {
    std::optional<std::string> record;
    bool is_changed = false;
  };

  std::string_view store_entry(std::string_view key, Entry entry);

  RecordSource& source_;
  ClockMicros purge_interval_micros_;
  std::map<std::string, Entry, std::less<>> entries_;
  size_t size_bytes_ = 0;
  ClockMicros first_index_time_ = kNeverPurged;
};

// Bounds the time and memory of a step by the records that it examines.
class RecordBudget {
 public:
  explicit RecordBudget(size_t record_count) : remaining_count_(record_count) {}

  // A large record counts as several.
  static size_t get_record_cost(std::string_view record) { return 1 + record.size() / 4096; }

  void charge_record(std::string_view record) { charge_records(get_record_cost(record)); }
  void charge_records(size_t record_count) { remaining_count_ -= std::min(remaining_count_, record_count); }
  [[nodiscard]] bool is_exhausted() const { return remaining_count_ == 0; }

 private:
  size_t remaining_count_;
};

}  // namespace tidemark::storage
