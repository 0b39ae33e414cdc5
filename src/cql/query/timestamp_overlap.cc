#include "cql/query/timestamp_overlap.h"

namespace tidemark::cql {

void TimestampOverlap::add_access(Writer writer, size_t partition_index, std::optional<int64_t> row_hash,
                                  uint64_t column_mask) {
  std::array<ColumnMasks, 2>& masks = partitions_[partition_index];
  const auto writer_index = static_cast<size_t>(writer);
  ColumnMasks& own = masks[writer_index];
  ColumnMasks& other = masks[1 - writer_index];
  const uint64_t other_mask = row_hash ? other.of_all_rows | other.by_row_hash[*row_hash] : other.of_any_row;
  has_overlap_ |= (column_mask & other_mask) != 0;
  (row_hash ? own.by_row_hash[*row_hash] : own.of_all_rows) |= column_mask;
  own.of_any_row |= column_mask;
}

}  // namespace tidemark::cql
