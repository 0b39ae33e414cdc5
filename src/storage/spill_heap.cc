#include "storage/spill_heap.h"

#include <algorithm>
#include <cerrno>

#include "storage/process_memory.h"

namespace tidemark::storage {
namespace {

// The rest of the limit is left to small allocations.
constexpr size_t kMaxResidentPercent = 86;

// A measurement misses the buffers that other threads have allocated but not filled, so each leaves room for more.
constexpr int64_t kConcurrentBufferCount = 4;

// What several threads map of spilled buffers between two evictions.
constexpr size_t kMaxMappedBytes = size_t{24} << 20;

}  // namespace

SpillHeap::SpillHeap(size_t limit_bytes, const std::string& directory)
    : region_(directory), max_resident_bytes_(static_cast<int64_t>(limit_bytes / 100 * kMaxResidentPercent)) {}

SpillHeap& SpillHeap::install_heap(size_t limit_bytes, const std::string& directory) {
  // NOLINTNEXTLINE(cppcoreguidelines-owning-memory): buffers are freed until the process ends.
  if (instance == nullptr) instance = new SpillHeap(limit_bytes, directory);
  return *instance;
}

void SpillHeap::record_resident_bytes(size_t resident_bytes) {
  const size_t mapped_bytes = std::min(region_.get_allocated_bytes() / 4, kMaxMappedBytes);
  free_bytes_ = max_resident_bytes_ - static_cast<int64_t>(resident_bytes + mapped_bytes);
}

bool SpillHeap::try_reserving(size_t size_bytes) {
  const auto signed_bytes = static_cast<int64_t>(size_bytes);
  return free_bytes_.fetch_sub(signed_bytes, std::memory_order_relaxed) / kConcurrentBufferCount >= signed_bytes;
}

void* SpillHeap::allocate_if_scarce(size_t size_bytes) {
  if (try_reserving(size_bytes)) return nullptr;
  record_resident_bytes(read_resident_bytes());
  if (try_reserving(size_bytes)) return nullptr;
  region_.evict_pages();
  release_free_pages();
  record_resident_bytes(read_resident_bytes());
  if (try_reserving(size_bytes)) return nullptr;
  void* buffer = region_.allocate_buffer(size_bytes);
  if (buffer == nullptr) error_number_ = errno;
  return buffer;
}

}  // namespace tidemark::storage
