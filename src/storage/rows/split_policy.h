#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

// Decides when a record is split. journal/large-rows.md has the measurements behind the limits.
namespace tidemark::storage {

struct SplitLimits {
  // A record is split once its elements, or its range tombstones, exceed these sizes.
  size_t max_element_bytes = size_t{32} << 10;
  size_t max_range_bytes = size_t{2} << 10;  // Less, because each merge sorts the ranges.

  // A split record keeps its live elements while they are this small, so a small set with many tombstones is one read.
  size_t max_retained_element_bytes = size_t{4} << 10;

  // Once the other cells of a record exceed `max_value_bytes`, the values from `min_moved_value_bytes` on move.
  size_t max_value_bytes = size_t{16} << 20;
  size_t min_moved_value_bytes = 256;

  size_t batch_bytes = size_t{256} << 10;  // Of each write of a split.

  // Whether a record's first split creates FragmentOwner::version_bounds. Requires format 4.
  bool creates_version_bounds = false;

  // Whether a split creates the running sums of counters. Requires format 6.
  bool creates_running_sums = false;
};

// The encoded sizes of the cells of a record.
struct RecordSizes {
  size_t live_element_bytes = 0;
  size_t element_tombstone_bytes = 0;
  size_t range_bytes = 0;
  size_t value_bytes = 0;
  size_t cell_count = 0;
  bool has_attribute_tombstone = false;

  // The largest ratio of a size to its limit. Above 1, the record is split.
  [[nodiscard]] double get_fill_ratio(const SplitLimits& limits) const;
};

RecordSizes measure_record(std::string_view record);

// Writes do not read, so the size of a record is checked whenever about this share of a limit has been written to it.
inline constexpr double kCheckedFillRatio = 0.25;

// Whether the record at `key` can be split: it is a row, static row or tombstone record of a user's table.
bool is_splittable_key(std::string_view key);

// Whether to check the record at `key` after `operand` has been merged into it. True with a probability in proportion
// to the operand's fill ratio, given uniform `random_bits`, so that no state is kept for a key.
bool should_check_record(std::string_view key, std::string_view operand, const SplitLimits& limits,
                         uint32_t random_bits);

// Whether split_record has work to do for the merged `record`.
bool needs_split(std::string_view key, std::string_view record, const SplitLimits& limits);

}  // namespace tidemark::storage
