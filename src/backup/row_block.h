#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <string>
#include <vector>

#include "backup/backup.pb.h"
#include "model/read_result.h"

// The rows of a backup, in an encoding that is independent of the store format (docs/formats/backup.md).
namespace tidemark::backup {

// Before compression.
inline constexpr size_t kMaxBlockBytes = size_t{96} << 20;

class RowBlockWriter {
 public:
  // Cells are omitted once the block has reached `split_bytes`.
  explicit RowBlockWriter(size_t split_bytes) : split_bytes_(split_bytes) {}

  // Omits the first `copied_cell_count` cells of the rows that follow.
  void begin_page(uint64_t copied_cell_count);

  // The rows of a partition must be consecutive, and their cells must include the row marker.
  void append_row(uint64_t table_id, const ResultRow& row);

  // If the block had no room for some cells of the page: the copied_cell_count with which the next block continues.
  [[nodiscard]] std::optional<uint64_t> get_split_cell_count() const { return split_cell_count_; }

  [[nodiscard]] size_t get_size_bytes() const { return bytes_.size(); }

  // Fails with OutOfRange above kMaxBlockBytes. The writer must not be used afterwards.
  absl::StatusOr<RowBlock> finish_block(ClockMicros read_time_micros);

 private:
  // Returns whether the first cell was appended.
  bool append_cells(std::string_view record);

  size_t split_bytes_;
  uint64_t copied_cell_count_ = 0;
  uint64_t page_cell_count_ = 0;
  std::optional<uint64_t> split_cell_count_;
  RowBlock block_;
  std::string bytes_;
  std::optional<std::string> partition_key_;
};

struct BlockMutations {
  std::vector<std::string> mutations;  // Without versions. Each ends with the cell that reaches 64 KiB.
  uint64_t row_count = 0;
};

// Converts the rows of `request` that are live at `now_micros` to mutations of its target stores. Cells keep their
// expiry time, rounded up to a whole second after `now_micros`. Returns InvalidArgument if the block is malformed.
absl::StatusOr<BlockMutations> decode_row_block(const WriteRequest& request, ClockMicros now_micros);

}  // namespace tidemark::backup
