#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include <csignal>
#include <optional>

#include "base/mutex.h"
#include "base/scheduler.h"

namespace tidemark::server {

// Delivers the reasons for which a node stops to its main thread: SIGTERM, SIGINT and failures. Create it before any
// other thread, because threads inherit the signal mask.
class StopSignal {
 public:
  StopSignal();

  // Thread-safe. The first failure is kept. DataLoss means that the disk is old or corrupt.
  void report_failure(const absl::Status& failure);

  // Returns the failure if there is one, OK for a signal that arrives, or nullopt after `timeout`.
  std::optional<absl::Status> wait_for_stop(Duration timeout);

 private:
  absl::Status get_failure();

  sigset_t signals_{};
  Mutex mutex_;
  absl::Status failure_ ABSL_GUARDED_BY(mutex_);
};

// Runs a start-up step that can block indefinitely, as on a full disk, and that tolerates a crash. Exits the process if
// SIGTERM or SIGINT stays pending for 5 s meanwhile. Needs a StopSignal.
absl::Status run_interruptible_step(absl::FunctionRef<absl::Status()> run_step);

// Raises the limit on open files to the hard limit, and returns it.
size_t raise_descriptor_limit();

// Replaces the process with a new run of the same binary and arguments, under the same pid. Returns only on failure.
absl::Status restart_process();

}  // namespace tidemark::server
