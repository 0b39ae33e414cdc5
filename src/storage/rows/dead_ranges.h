#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "storage/rows/record_source.h"

// A row under a range tombstone may be newer than it, so a read cannot seek past the tombstone. Instead, a read that
// has passed many dead rows reports their keys, and later reads skip those until a write falls among them.
namespace tidemark::storage {

// Keys of rows of one partition among which no row is live.
struct DeadRange {
  KeyRange keys;
  ClockMicros min_read_micros = 0;  // A read at an earlier time may find a row that has not expired.
  size_t row_count = 0;
};

// Fewer dead rows cost less to read again than to remember.
inline constexpr size_t kMinDeadRangeRowCount = 64;

// Collects the dead ranges that the scans of one read pass.
class DeadRangeTracker {
 public:
  // Reports a range from the start of the scan to its first live row, however few dead rows it has: the store may have
  // passed many removed keys in it. `keys` are those of rows of one partition.
  void begin_scan(const KeyRange& keys, ScanDirection direction);

  // `min_read_micros` is zero unless the row is dead because it has expired.
  void add_dead_row(std::string_view key, ClockMicros min_read_micros);

  // End the current range before a row of the same partition, at the end of `keys`, or after its last dead row.
  void end_before_row(std::string_view key);
  void end_scan(const KeyRange& keys);
  void end_range();

  std::vector<DeadRange> take_ranges() { return std::move(ranges_); }

 private:
  std::string& get_advancing_bound() { return is_ascending_ ? current_.keys.end : current_.keys.start; }

  bool is_ascending_ = true;
  bool is_open_ = false;
  bool starts_scan_ = false;
  DeadRange current_;
  std::vector<DeadRange> ranges_;
};

// Omits ranges of keys from the scans of another source.
class SkippingSource final : public RecordSource {
 public:
  // `skipped_ranges` ascend and are disjoint. The arguments must outlive the source.
  SkippingSource(RecordSource& base, std::span<const KeyRange> skipped_ranges)
      : base_(base), skipped_ranges_(skipped_ranges) {}

  absl::StatusOr<std::string_view> get_record(std::string_view key) override { return base_.get_record(key); }
  absl::Status scan_records(const KeyRange& range, ScanDirection direction, RecordVisitor visit_record) override;
  void report_covered_fragments(std::string_view key) override { base_.report_covered_fragments(key); }

 private:
  RecordSource& base_;
  std::span<const KeyRange> skipped_ranges_;
};

}  // namespace tidemark::storage
