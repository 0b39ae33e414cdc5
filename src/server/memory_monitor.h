#pragma once

#include <cstddef>
#include <functional>

#include "net/file_descriptor.h"
#include "storage/background_thread.h"

namespace tidemark::server {

// Watches the process's resident memory from a thread of its own, more often the nearer it is to the limit. A
// MemoryPlan bounds what is allocated; this bounds what the allocator keeps of freed memory.
class MemoryMonitor {
 public:
  // `on_scarcity` is called on that thread, with whether allocated memory itself has come near the limit.
  MemoryMonitor(size_t limit_bytes, std::function<void(bool)> on_scarcity);

 private:
  [[nodiscard]] size_t read_resident_bytes() const;
  // Returns the delay until the next check.
  Duration check_memory();

  const size_t limit_bytes_;
  const std::function<void(bool)> on_scarcity_;
  const net::FileDescriptor statistics_file_;
  bool is_scarce_ = false;
  MonotonicTime next_warning_time_;
  storage::BackgroundThread thread_;
};

// Makes the allocator keep freed pages until a MemoryMonitor needs them back. By default it returns them after 10 s,
// and a loop then takes page faults for each new set of write buffers.
void retain_free_pages();

}  // namespace tidemark::server
