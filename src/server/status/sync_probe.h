#pragma once

#include <condition_variable>
#include <memory>
#include <optional>
#include <string>

#include "base/mutex.h"
#include "base/worker_pool.h"
#include "storage/file_system.h"

namespace tidemark::server {

// Measures a synced write on demand, because the log's own syncs show nothing on an idle node. Thread-safe.
class SyncProbe {
 public:
  // Writes one block of an unlinked file in `directory`. `file_system` must outlive the probe.
  SyncProbe(storage::FileSystem& file_system, const std::string& directory)
      : file_system_(file_system), path_(directory + "/sync-probe") {}

  // Returns how long the running write or a recent one has taken, whichever is longer. Starts a write unless one is
  // running or has just ended. Without a recent one, blocks until the running write ends or has taken a second.
  Duration measure_latency();

 private:
  absl::Status write_block();

  storage::FileSystem& file_system_;
  const std::string path_;
  std::unique_ptr<storage::File> file_;  // Used by the worker only.
  Mutex mutex_;
  std::condition_variable write_ended_;
  std::optional<MonotonicTime> start_time_ ABSL_GUARDED_BY(mutex_);  // Of the running write.
  MonotonicTime end_time_ ABSL_GUARDED_BY(mutex_);                   // Of the last write, as is latency_.
  Duration latency_ ABSL_GUARDED_BY(mutex_){};
  WorkerPool worker_{"sync-probe", 1};
};

}  // namespace tidemark::server
