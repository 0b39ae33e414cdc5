#include "lifecycle/state_file_writer.h"

#include <utility>

#include "base/status_macros.h"
#include "storage/disk_errors.h"

namespace tidemark::lifecycle {
namespace {

// A power loss leaves a sector with its old or its new contents.
constexpr size_t kSectorBytes = 512;

}  // namespace

StateFileWriter::StateFileWriter(storage::FileSystem& file_system, std::string directory, std::string name)
    : file_system_(file_system),
      directory_(std::move(directory)),
      name_(std::move(name)),
      thread_("state-writer", std::chrono::hours(1), [] {}) {}

void StateFileWriter::write_contents(std::string contents, Task on_durable) {
  const std::lock_guard lock(mutex_);
  latest_contents_ = std::move(contents);
  completions_.push_back(std::move(on_durable));
  if (completions_.size() == 1) thread_.post_task([this] { write_latest_contents(); });
}

void StateFileWriter::write_latest_contents() {
  std::unique_lock lock(mutex_);
  const std::string bytes = storage::add_checksum(latest_contents_);
  std::vector<Task> completions = std::exchange(completions_, {});
  lock.unlock();
  while (!storage::check_disk_write(store_bytes(bytes))) {
    if (!thread_.sleep_for(storage::kFullDiskRetryInterval)) return;
  }
  for (Task& on_durable : completions) on_durable();
}

absl::Status StateFileWriter::store_bytes(std::string_view bytes) {
  if (std::exchange(stored_bytes_, 0) == bytes.size() && bytes.size() <= kSectorBytes) {
    TIDEMARK_ASSIGN_OR_RETURN(const auto file,
                              file_system_.open_file(directory_ + "/" + name_, storage::OpenMode::kWrite));
    TIDEMARK_RETURN_IF_ERROR(file->write_at(0, bytes));
    TIDEMARK_RETURN_IF_ERROR(file->sync_contents());
  } else {
    TIDEMARK_RETURN_IF_ERROR(storage::replace_file(file_system_, directory_, name_, bytes));
  }
  stored_bytes_ = bytes.size();
  return absl::OkStatus();
}

}  // namespace tidemark::lifecycle
