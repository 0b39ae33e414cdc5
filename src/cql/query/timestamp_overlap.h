#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <optional>

namespace tidemark::cql {

// Finds the cells of a batch that both an ordinary statement and one with a later explicit timestamp write. The
// version lead would let the ordinary statement win (docs/explicit-timestamps.md).
class TimestampOverlap {
 public:
  enum class Writer : uint8_t { kOrdinary, kLaterExplicit };

  // `row_hash` is absent for an access to the static row or to any number of rows.
  void add_access(Writer writer, size_t partition_index, std::optional<int64_t> row_hash, uint64_t column_mask);
  [[nodiscard]] bool has_overlap() const { return has_overlap_; }

 private:
  struct ColumnMasks {
    uint64_t of_all_rows = 0;
    uint64_t of_any_row = 0;
    absl::flat_hash_map<int64_t, uint64_t> by_row_hash;
  };

  absl::flat_hash_map<size_t, std::array<ColumnMasks, 2>> partitions_;  // The array is indexed by Writer.
  bool has_overlap_ = false;
};

}  // namespace tidemark::cql
