#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <string>

#include "base/scratch_space.h"
#include "storage/file_system.h"

namespace tidemark::storage {

// What the ScratchFiles of one node share.
struct ScratchDirectory {
  FileSystem& file_system;
  const std::string path;     // The log's directory, from which recovery removes the files.
  const uint64_t file_bytes;  // A file takes no further block beyond this size.
  std::atomic<uint32_t> last_file_id = 0;
  std::atomic<uint64_t> size_bytes = 0;
  std::atomic<uint64_t> queued_bytes = 0;  // Of blocks that await their write.
};

// Appends the blocks of one event loop to files, and removes a file once all its blocks are released.
class ScratchFiles final : public ScratchSpace {
 public:
  using Executor = std::function<void(Task)>;

  // `run_disk_task` runs blocking tasks in call order. `post_loop_task` is called by them, and runs its task on the
  // loop. `directory` and this object must outlive the tasks that run.
  ScratchFiles(ScratchDirectory& directory, Executor run_disk_task, Executor post_loop_task)
      : directory_(directory), run_disk_task_(std::move(run_disk_task)), post_loop_task_(std::move(post_loop_task)) {}

  ScratchBlock write_block(std::string data) override;
  void read_blocks(std::vector<ScratchBlock> blocks, Callback<absl::StatusOr<std::string>> on_done) override;
  void release_block(const ScratchBlock& block) override;
  [[nodiscard]] uint64_t get_size_bytes() const override { return directory_.size_bytes; }

 private:
  struct FileUsage {
    uint32_t size_bytes = 0;
    size_t block_count = 0;  // Not released yet.
  };

  // Logs the first of consecutive failures.
  void report_update(const absl::Status& status);
  [[nodiscard]] std::string get_file_path(uint32_t file_id) const;
  [[nodiscard]] absl::Status store_block(const ScratchBlock& block, std::string_view data) const;
  [[nodiscard]] absl::StatusOr<std::string> load_blocks(const std::vector<ScratchBlock>& blocks) const;

  ScratchDirectory& directory_;
  const Executor run_disk_task_;
  const Executor post_loop_task_;
  std::map<uint32_t, FileUsage> files_;
  std::map<uint64_t, Callback<absl::StatusOr<std::string>>> read_callbacks_;  // They never leave the loop's thread.
  uint64_t last_read_id_ = 0;
  bool has_failed_ = false;  // Used by disk tasks only.
};

}  // namespace tidemark::storage
