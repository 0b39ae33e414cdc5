// Routes the executable's large allocations through SpillHeap, and all others to jemalloc. Tests and sanitizer builds
// do not link this file.

#include <jemalloc/jemalloc.h>

#include <cstdlib>
#include <new>

#include "storage/spill_heap.h"

namespace {

using tidemark::storage::SpillHeap;

[[gnu::noinline]] void* allocate_large_buffer(size_t size_bytes) {
  SpillHeap* heap = SpillHeap::find_heap();
  void* buffer = heap != nullptr ? heap->allocate_if_scarce(size_bytes) : nullptr;
  return buffer != nullptr ? buffer : mallocx(size_bytes, 0);
}

}  // namespace

// NOLINTBEGIN(cppcoreguidelines-no-malloc,readability-inconsistent-declaration-parameter-name): the allocator itself.
void* operator new(size_t size_bytes) {
  void* buffer = size_bytes < SpillHeap::kMinBufferBytes ? malloc(size_bytes) : allocate_large_buffer(size_bytes);
  if (buffer == nullptr) throw std::bad_alloc();
  return buffer;
}

void operator delete(void* buffer) noexcept {
  SpillHeap::is_spilled(buffer) ? SpillHeap::find_heap()->get_region().release_buffer(buffer) : free(buffer);
}

void operator delete(void* buffer, size_t size_bytes) noexcept {
  const bool is_small = buffer != nullptr && size_bytes > 0 && size_bytes < SpillHeap::kMinBufferBytes;
  is_small ? sdallocx(buffer, size_bytes, 0) : operator delete(buffer);
}

void* operator new[](size_t size_bytes) { return operator new(size_bytes); }
void operator delete[](void* buffer) noexcept { operator delete(buffer); }
void operator delete[](void* buffer, size_t size_bytes) noexcept { operator delete(buffer, size_bytes); }

// RocksDB calls this with the results of operator new.
extern "C" size_t malloc_usable_size(void* buffer) noexcept {
  if (buffer == nullptr) return 0;
  return SpillHeap::is_spilled(buffer) ? SpillHeap::find_heap()->get_region().get_buffer_size(buffer)
                                       : sallocx(buffer, 0);
}
// NOLINTEND(cppcoreguidelines-no-malloc,readability-inconsistent-declaration-parameter-name)
