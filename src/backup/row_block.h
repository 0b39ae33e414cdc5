#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "backup/backup.pb.h"
#include "backup/compression.h"
#include "model/record.h"

// The rows of a backup, in an encoding that is independent of the store format (docs/formats/backup.md).
namespace tidemark::backup {

class RowBlockWriter {
 public:
  // Appends a record of live cells and the row marker, which may be one of several of its row. An absent
  // `clustering_key` denotes the static row. Unless `counts_row`, the block's row count does not change.
  void append_record(uint64_t table_id, std::string_view partition_key, std::optional<std::string_view> clustering_key,
                     std::string_view record, bool counts_row);

  // The block's read time is at least the version of each of its cells.
  void observe_version(ClockMicros version_micros) {
    block_.set_read_time_micros(std::max<ClockMicros>(block_.read_time_micros(), version_micros));
  }

  [[nodiscard]] size_t get_size_bytes() const { return bytes_.size(); }

  // Fails with OutOfRange above kMaxBlockBytes. The writer must not be used afterwards.
  absl::StatusOr<RowBlock> finish_block(ClockMicros read_time_micros);

 private:
  RowBlock block_;
  std::string bytes_;
  std::optional<std::string> partition_key_;
};

// Combines small blocks, because a restore waits for a WAN round trip per block.
class BlockCombiner {
 public:
  // `consume_block` must outlive this object. It gets the blocks in no particular order, and its errors are passed on.
  explicit BlockCombiner(absl::FunctionRef<absl::Status(RowBlock)> consume_block) : consume_block_(consume_block) {}

  absl::Status add_block(RowBlock block);
  absl::Status flush_blocks();

 private:
  absl::FunctionRef<absl::Status(RowBlock)> consume_block_;
  RowBlock block_;
  std::string bytes_;
};

// Adds `shift_micros` to every expiry time in `block`. Returns InvalidArgument if the block is malformed.
absl::Status shift_expiry_times(int64_t shift_micros, RowBlock& block);

struct BlockMutations {
  std::vector<std::string> mutations;  // Without versions. Each ends with the cell that reaches 64 KiB.
  std::vector<size_t> offsets;         // For each mutation, the start_offset that selects it and all later ones.
  uint64_t row_count = 0;
  // Of the keys of the first and the last counted row. Zero without a row.
  uint64_t first_row_hash = 0;
  uint64_t last_row_hash = 0;
};

// Converts the rows of `request` that are live at `now_micros` to mutations of its target stores. With a version that
// is kRestoredVersionAge before `now_micros`, cells keep their expiry time, rounded up by less than a second. Returns
// InvalidArgument if the block is malformed, or has increments for a counter store.
absl::StatusOr<BlockMutations> decode_row_block(const WriteRequest& request, ClockMicros now_micros);

}  // namespace tidemark::backup
