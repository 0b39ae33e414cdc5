#pragma once

#include <absl/status/statusor.h>
#include <rocksdb/env.h>

#include <filesystem>
#include <memory>

#include "storage/engine/checkpoint_copy.h"
#include "storage/file_system.h"

namespace tidemark::storage {

// Returns the sequence of the latest flush of the store in `directory`, zero before the first, or DataLoss if neither
// file is intact.
absl::StatusOr<uint64_t> read_flushed_sequence(FileSystem& file_system, const std::filesystem::path& directory);

// The files FLUSHED and CHECKPOINTS, which describe the last flush (docs/formats/store.md). All methods block, and one
// thread at a time calls them.
class FlushMarks {
 public:
  static constexpr const char* kFlushMarkFileName = "FLUSHED";

  FlushMarks(rocksdb::Env& environment, std::filesystem::path directory)
      : environment_(environment), directory_(std::move(directory)) {}

  // RocksDB must pass each new table file to it.
  [[nodiscard]] const std::shared_ptr<CheckpointTracker>& get_tracker() const { return tracker_; }

  // Returns DataLoss if a flush beyond `durable_sequence` is recorded: RocksDB opens a truncated MANIFEST without an
  // error, as an older state.
  absl::Status load_marks(uint64_t durable_sequence);

  // Returns the loaded copy of a checkpoint, or DataLoss if it is damaged or outdated.
  [[nodiscard]] absl::StatusOr<std::string> get_checkpoint(ShardId shard_id) const;

  // `copy` is the state at start-up. Stores it unless the loaded files are intact and current.
  absl::Status start_tracking(const CheckpointCopy& copy);

  // Follows each flush, before the next one begins.
  absl::Status store_marks(uint64_t sequence);

 private:
  absl::Status write_file(const char* name, std::string_view contents);

  rocksdb::Env& environment_;
  const std::filesystem::path directory_;
  const std::shared_ptr<CheckpointTracker> tracker_ = std::make_shared<CheckpointTracker>();
  std::optional<CheckpointCopy> loaded_copy_;
  absl::Status copy_read_error_;  // Returned instead of DataLoss, which would discard the store.
  bool is_flush_mark_intact_ = true;
};

}  // namespace tidemark::storage
