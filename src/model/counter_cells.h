#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <string_view>

#include "model/record.h"

// The cells of a counter store (docs/formats/records.md). An **increment** is an element that holds a delta, and the
// attribute's own cell is a **total**. Each value ends with its 8-byte big-endian number.
//
// Invariant: a total with version v is the sum of all undeleted increments up to v, whichever replica has computed it.
// merge_records keeps the highest total and the increments above it, and so needs no rule for counters.
namespace tidemark {

// Distinguishes the increments of one microsecond. Every attempt of a request must have the same one.
struct IncrementId {
  uint64_t high = 0;
  uint64_t low = 0;
};

IncrementId hash_request_id(std::string_view request_id);

// For a request without an id of its client.
inline IncrementId make_increment_id(const Version& version) { return {version.logical_counter, version.writer_id}; }

// `version_micros` is the clock reading of the increment's version, and `index` counts the increments of its mutation.
std::string make_increment_key(ClockMicros version_micros, const IncrementId& id, uint32_t index);

// A lower bound on the keys of the increments from `version_micros` on.
std::string make_first_increment_key(ClockMicros version_micros);

// The sum of increments and totals of one counter.
class CounterSum {
 public:
  // Both take a cell that is no tombstone, and return false if its value is malformed.
  [[nodiscard]] bool add_cell(const Cell& cell);
  [[nodiscard]] bool subtract_cell(const Cell& cell);
  void add_sum(const CounterSum& other);

  [[nodiscard]] bool is_empty() const { return version_ == Version{}; }
  // Of the newest cell that was added.
  [[nodiscard]] const Version& get_version() const { return version_; }
  // Returns the value of a total.
  [[nodiscard]] std::string encode_value() const;

 private:
  void add_amount(const Version& version, std::string_view value_prefix, uint64_t amount);

  Version version_;
  std::string value_prefix_;  // The clustering scales of the newest cell.
  uint64_t amount_ = 0;       // Wraps around.
};

// Replaces the cells of each counter by one total, or by its tombstone if it has no live cell.
class TotalWriter {
 public:
  explicit TotalWriter(RecordWriter& writer) : writer_(writer) {}

  // Takes the cells that nothing covers, in order. Returns false if the value of `cell` is malformed.
  [[nodiscard]] bool add_cell(const Cell& cell);

  // Must follow the last cell, and precede any other use of the RecordWriter.
  void finish_counter();

 private:
  RecordWriter& writer_;
  std::optional<Cell> total_;
  CounterSum sum_;
};

// Outputs `record` without the cells up to `covering_version`, and with the increments for which `is_folded` returns
// true added to their totals. Those must be all increments of their counter up to some clock reading. Returns false if
// `record` is malformed.
[[nodiscard]] bool fold_increments(std::string_view record, const Version& covering_version,
                                   absl::FunctionRef<bool(const Cell&)> is_folded, std::string& output);

// Returns the lowest clock reading of an increment in `record`, or kNeverPurged.
ClockMicros get_fold_time(std::string_view record);

}  // namespace tidemark
