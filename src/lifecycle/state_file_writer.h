#pragma once

#include <string>
#include <vector>

#include "base/mutex.h"
#include "lifecycle/small_file.h"
#include "storage/background_thread.h"

namespace tidemark::lifecycle {

// Writes one checksummed state file on a thread of its own, so that it waits for no other file. Thread-safe.
class StateFileWriter {
 public:
  // `file_system` must outlive the object. Nothing else may write the file after the first write_contents.
  StateFileWriter(storage::FileSystem& file_system, std::string directory, std::string name);

  // Calls `on_durable` on the writer's thread, in call order, once `contents` or those of a later call are durable.
  // Retries while the disk is full. Any other error ends the process.
  void write_contents(std::string contents, Task on_durable);

 private:
  void write_latest_contents();

  SmallFile file_;  // Used on thread_.

  Mutex mutex_;
  std::string latest_contents_ ABSL_GUARDED_BY(mutex_);
  std::vector<Task> completions_ ABSL_GUARDED_BY(mutex_);  // Not empty while write_latest_contents is queued.

  storage::BackgroundThread thread_;
};

}  // namespace tidemark::lifecycle
