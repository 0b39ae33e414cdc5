#pragma once

#include <cstddef>
#include <functional>
#include <string>

#include "storage/background_thread.h"
#include "storage/spill_heap.h"

namespace tidemark::server {

// Watches the process's resident memory from a thread of its own, more often the nearer it is to the limit. A
// MemoryPlan bounds what is allocated; this bounds the allocator's free pages, and installs the SpillHeap.
class MemoryMonitor {
 public:
  // `on_scarcity` is called on that thread, with whether allocated memory itself has come near the limit.
  MemoryMonitor(size_t limit_bytes, const std::string& spill_directory, std::function<void(bool)> on_scarcity);

 private:
  // Returns the delay until the next check.
  Duration check_memory();
  void release_pages_if_idle();
  void report_scarcity(size_t resident_bytes, size_t spilled_bytes);

  const size_t limit_bytes_;
  const std::function<void(bool)> on_scarcity_;
  storage::SpillHeap& spill_heap_;
  bool is_scarce_ = false;
  MonotonicTime next_warning_time_;
  MonotonicTime next_idle_check_time_;
  Duration checked_cpu_time_{};
  storage::BackgroundThread thread_;
};

}  // namespace tidemark::server
