#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <ctime>
#include <map>
#include <string>

#include "base/mutex.h"
#include "net/file_descriptor.h"

namespace tidemark::storage {

// No page is evicted by a thread during its system call, so one call transfers at most this much of a buffer.
inline constexpr size_t kMaxTransferBytes = size_t{2} << 20;

// An address range whose buffers are mappings of unnamed files. Their pages belong to the page cache, so they can leave
// the process at any time without losing their contents. While a buffer exists, a CPU time signal evicts them at every
// scheduler tick, on a thread that is running: an evicting thread of its own would fall behind on a busy machine.
// Thread-safe. An instance must never be destroyed.
class SpillRegion {
 public:
  explicit SpillRegion(std::string directory);

  [[nodiscard]] bool contains_address(const void* address) const {
    return reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(start_) < capacity_bytes_;
  }

  // Returns null, and sets errno, if no file can be mapped.
  [[nodiscard]] void* allocate_buffer(size_t size_bytes);
  void release_buffer(void* buffer);
  [[nodiscard]] size_t get_buffer_size(void* buffer) const;

  // Unmaps the pages of all buffers. The next access maps a page again. Async-signal-safe.
  void evict_pages() const;

  [[nodiscard]] size_t get_allocated_bytes() const { return allocated_bytes_; }

 private:
  char* reserve_addresses(size_t size_bytes);
  void limit_mapping_rate(void* buffer, size_t size_bytes) const;
  void update_eviction_timer() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const std::string directory_;
  const net::FileDescriptor fault_descriptor_;
  char* start_ = nullptr;
  size_t capacity_bytes_ = 0;  // Zero if the kernel has refused the addresses or the timer.
  timer_t eviction_timer_{};
  std::atomic<size_t> allocated_bytes_ = 0;

  mutable Mutex mutex_;
  std::map<char*, size_t> buffer_sizes_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace tidemark::storage
