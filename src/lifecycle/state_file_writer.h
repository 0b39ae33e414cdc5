#pragma once

#include <mutex>
#include <string>
#include <vector>

#include "storage/background_thread.h"
#include "storage/file_system.h"

namespace tidemark::lifecycle {

// Writes one checksummed state file on a thread of its own, so that it waits for no other file. Thread-safe.
//
// Contents that fit into a sector, and have the size of the previous ones, are overwritten in place. That takes one
// sync and changes no metadata. A replacement takes two syncs, each of which waits for the file system's journal.
class StateFileWriter {
 public:
  // `file_system` must outlive the object. Nothing else may write the file after the first write_contents.
  StateFileWriter(storage::FileSystem& file_system, std::string directory, std::string name);

  // Calls `on_durable` on the writer's thread, in call order, once `contents` or those of a later call are durable.
  // Retries while the disk is full. Any other error ends the process.
  void write_contents(std::string contents, Task on_durable);

 private:
  void write_latest_contents();
  absl::Status store_bytes(std::string_view bytes);

  storage::FileSystem& file_system_;
  const std::string directory_;
  const std::string name_;

  std::mutex mutex_;  // Guards the next two members.
  std::string latest_contents_;
  std::vector<Task> completions_;  // Not empty while write_latest_contents is queued.

  size_t stored_bytes_ = 0;  // The size of the file, once this object has durably replaced it.
  storage::BackgroundThread thread_;
};

}  // namespace tidemark::lifecycle
