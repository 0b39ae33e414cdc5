#include "storage/log/scratch_files.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <xxhash.h>

#include "base/status_macros.h"
#include "storage/log/log_control.h"

namespace tidemark::storage {
namespace {

// On a disk that cannot keep up, further blocks are dropped instead of filling the memory.
constexpr uint64_t kMaxQueuedBytes = uint64_t{32} << 20;

// Not for durability: the kernel would write back 30 s of blocks at once, and the log's syncs would queue behind them.
constexpr uint32_t kBytesPerSync = 1 << 20;

}  // namespace

ScratchBlock ScratchFiles::write_block(std::string data) {
  if (files_.empty() || files_.rbegin()->second.size_bytes >= directory_.file_bytes) {
    files_.try_emplace(++directory_.last_file_id);
  }
  auto& [file_id, usage] = *files_.rbegin();
  const ScratchBlock block{.checksum = XXH3_64bits(data.data(), data.size()),
                           .file_id = file_id,
                           .offset = usage.size_bytes,
                           .size_bytes = static_cast<uint32_t>(data.size())};
  usage.size_bytes += block.size_bytes;
  ++usage.block_count;
  directory_.size_bytes += block.size_bytes;
  if (directory_.queued_bytes > kMaxQueuedBytes) return block;
  directory_.queued_bytes += block.size_bytes;
  run_disk_task_([this, block, data = std::move(data)] {
    report_update(store_block(block, data));
    directory_.queued_bytes -= block.size_bytes;
  });
  return block;
}

void ScratchFiles::read_blocks(std::vector<ScratchBlock> blocks, Callback<absl::StatusOr<std::string>> on_done) {
  read_callbacks_.emplace(++last_read_id_, std::move(on_done));
  run_disk_task_([this, read_id = last_read_id_, blocks = std::move(blocks)] {
    post_loop_task_([this, read_id, data = load_blocks(blocks)]() mutable {
      read_callbacks_.extract(read_id).mapped()(std::move(data));
    });
  });
}

void ScratchFiles::release_block(const ScratchBlock& block) {
  FileUsage& usage = files_.at(block.file_id);
  if (--usage.block_count > 0) return;
  directory_.size_bytes -= usage.size_bytes;
  files_.erase(block.file_id);
  run_disk_task_(
      [this, file_id = block.file_id] { report_update(directory_.file_system.remove_entry(get_file_path(file_id))); });
}

void ScratchFiles::report_update(const absl::Status& status) {
  if (!std::exchange(has_failed_, !status.ok()) && has_failed_) {
    spdlog::warn("cannot update a scratch file: {}", status.ToString());
  }
}

// With the prefix of a segment, the recovery of every release removes the file as an unlisted segment.
std::string ScratchFiles::get_file_path(uint32_t file_id) const {
  return fmt::format("{}/{}scratch-{}", directory_.path, kSegmentNamePrefix, file_id);
}

absl::Status ScratchFiles::store_block(const ScratchBlock& block, std::string_view data) const {
  TIDEMARK_ASSIGN_OR_RETURN(const auto file,
                            directory_.file_system.open_file(get_file_path(block.file_id), OpenMode::kWrite));
  TIDEMARK_RETURN_IF_ERROR(file->write_at(block.offset, data));
  const bool is_sync_due = (block.offset + block.size_bytes) / kBytesPerSync > block.offset / kBytesPerSync;
  return is_sync_due ? file->sync_contents() : absl::OkStatus();
}

absl::StatusOr<std::string> ScratchFiles::load_blocks(const std::vector<ScratchBlock>& blocks) const {
  size_t total_bytes = 0;
  for (const ScratchBlock& block : blocks) total_bytes += block.size_bytes;
  std::string data(total_bytes, '\0');
  char* output = data.data();
  for (const ScratchBlock& block : blocks) {
    const std::string path = get_file_path(block.file_id);
    TIDEMARK_ASSIGN_OR_RETURN(const auto file, directory_.file_system.open_file(path, OpenMode::kRead));
    TIDEMARK_ASSIGN_OR_RETURN(const size_t read_bytes, file->read_at(block.offset, {output, block.size_bytes}));
    if (XXH3_64bits(output, read_bytes) != block.checksum) {
      return absl::DataLossError(fmt::format("{}: checksum mismatch at offset {}", path, block.offset));
    }
    output += block.size_bytes;
  }
  return data;
}

}  // namespace tidemark::storage
