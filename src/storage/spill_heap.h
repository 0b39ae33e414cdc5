#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <string>

#include "storage/spill_region.h"

namespace tidemark::storage {

// Puts large buffers into a SpillRegion when the process's memory limit has no room for them. RocksDB holds a record
// whole, several times over, and one that has not been split may exceed any limit. Thread-safe.
class SpillHeap {
 public:
  // Smaller allocations are bounded by the node's MemoryPlan alone.
  static constexpr size_t kMinBufferBytes = size_t{64} << 10;

  // Creates the instance behind operator new, unless it exists. It is never destroyed.
  static SpillHeap& install_heap(size_t limit_bytes, const std::string& directory);

  // Returns null before install_heap.
  static SpillHeap* find_heap() { return instance.load(std::memory_order_acquire); }

  static bool is_spilled(const void* buffer) {
    const SpillHeap* heap = find_heap();
    return heap != nullptr && heap->region_.contains_address(buffer);
  }

  // Returns null if the caller should use the ordinary heap: it has room, or no file can be mapped.
  [[nodiscard]] void* allocate_if_scarce(size_t size_bytes);

  // Takes a new measurement of the process, which accounts for small allocations too.
  void record_resident_bytes(size_t resident_bytes);

  // Returns the errno of the last failure to spill since the previous call, or zero.
  int take_error_number() { return error_number_.exchange(0); }

  SpillRegion& get_region() { return region_; }

 private:
  SpillHeap(size_t limit_bytes, const std::string& directory);

  [[nodiscard]] bool try_reserving(size_t size_bytes);

  static inline std::atomic<SpillHeap*> instance = nullptr;

  SpillRegion region_;
  const int64_t max_resident_bytes_;
  alignas(64) std::atomic<int64_t> free_bytes_ = 0;  // At the last measurement, less the large buffers allocated since.
  std::atomic<int> error_number_ = 0;
};

}  // namespace tidemark::storage
