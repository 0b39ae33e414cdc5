#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <string_view>
#include <vector>

#include "backup/row_block.h"
#include "storage/engine/buffered_source.h"
#include "storage/store_handle.h"

namespace tidemark::backup {

// What a backup copies of one shard: a replica's records at one instant, and the mutations that complete them. The
// const methods are thread-safe and block on the disk.
class ShardView {
 public:
  // The replica had applied all writes with versions up to `closed_micros` when it was pinned.
  ShardView(ShardId shard_id, std::unique_ptr<storage::PinnedShard> shard, ClockMicros closed_micros)
      : shard_id_(shard_id), shard_(std::move(shard)), closed_micros_(closed_micros) {}

  // Merges a committed write or batch part, which the view may hold already. Returns Internal if it is malformed.
  absl::Status merge_part(std::string_view mutation);

  // Makes copy_page copy the expired cells too. Its `now_micros` then only selects the clustering scales.
  void keep_expired_cells() { keeps_expired_cells_ = true; }

  // Lacks the merged mutations.
  [[nodiscard]] storage::PinnedShard& get_pinned_shard() const { return *shard_; }

  [[nodiscard]] absl::StatusOr<std::vector<StoreName>> list_stores() const;

  static constexpr size_t kMaxPartitionPageBytes = size_t{8} << 20;

  // Appends one page to `writer` and advances `position`. Returns whether the store is exhausted.
  // A partition of up to `partition_page_bytes` is copied within one page.
  absl::StatusOr<bool> copy_page(const Store& store, ClockMicros now_micros, ScanPosition& position,
                                 RowBlockWriter& writer, size_t partition_page_bytes = kMaxPartitionPageBytes) const;

  // Writes all rows of `stores`, which ascend, as the shard's files of the backup in `directory`. The source's
  // cluster time has reached `min_read_micros`.
  [[nodiscard]] absl::StatusOr<ShardFile> write_files(const std::vector<Store>& stores, ClockMicros now_micros,
                                                      ClockMicros min_read_micros, const std::string& directory) const;

 private:
  template <typename Result, typename Read>
  absl::StatusOr<Result> read_merged_records(Read read) const;

  // Returns the cursor at which `cursors` continue, or an empty string.
  absl::StatusOr<std::string> copy_records(const Store& store, const storage::KeyRange& cursors, size_t max_bytes,
                                           ClockMicros now_micros, RowBlockWriter& writer) const;

  ShardId shard_id_;
  std::unique_ptr<storage::PinnedShard> shard_;
  ClockMicros closed_micros_;
  bool keeps_expired_cells_ = false;
  storage::WriteBufferList parts_{std::make_shared<storage::WriteBuffer>()};
};

inline bool is_inside_partition(const ScanPosition& position) {
  return !position.record_cursor().empty() || !position.resume_position().empty() || position.copied_cell_count() != 0;
}

}  // namespace tidemark::backup
