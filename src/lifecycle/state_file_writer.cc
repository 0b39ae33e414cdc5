#include "lifecycle/state_file_writer.h"

#include <utility>

#include "storage/disk_errors.h"

namespace tidemark::lifecycle {

StateFileWriter::StateFileWriter(storage::FileSystem& file_system, std::string directory, std::string name)
    : file_(file_system, std::move(directory), std::move(name)),
      thread_("state-writer", std::chrono::hours(1), [] {}) {}

void StateFileWriter::write_contents(std::string contents, Task on_durable) {
  const MutexLock lock(mutex_);
  latest_contents_ = std::move(contents);
  completions_.push_back(std::move(on_durable));
  if (completions_.size() == 1) thread_.post_task([this] { write_latest_contents(); });
}

void StateFileWriter::write_latest_contents() {
  MutexLock lock(mutex_);
  const std::string contents = latest_contents_;
  std::vector<Task> completions = std::exchange(completions_, {});
  lock.unlock();
  while (!storage::check_disk_write(file_.store_contents(contents))) {
    if (!thread_.sleep_for(storage::kFullDiskRetryInterval)) return;
  }
  for (Task& on_durable : completions) on_durable();
}

}  // namespace tidemark::lifecycle
