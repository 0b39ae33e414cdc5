// Routes the executable's large allocations through SpillHeap, small ones through the thread's ObjectCache, and all
// others to jemalloc. Tests and sanitizer builds do not link this file.

#include <jemalloc/jemalloc.h>

#include <cstdlib>
#include <new>

#include "base/check.h"
#include "base/object_cache.h"
#include "storage/spill_heap.h"

namespace {

using tidemark::thread_object_cache;
using tidemark::storage::SpillHeap;

[[gnu::noinline]] void* allocate_large_buffer(size_t size_bytes) {
  SpillHeap* heap = SpillHeap::find_heap();
  void* buffer = heap != nullptr ? heap->allocate_if_scarce(size_bytes) : nullptr;
  return buffer != nullptr ? buffer : mallocx(size_bytes, 0);
}

// A jemalloc with other size classes would make the cache return objects that are too small.
[[gnu::constructor]] void check_size_classes() {
  using tidemark::ObjectCache;
  for (size_t size_bytes = 1; size_bytes <= ObjectCache::kMaxObjectBytes; ++size_bytes) {
    TIDEMARK_CHECK(nallocx(size_bytes, 0) == ObjectCache::round_up_size(size_bytes),
                   "jemalloc allocates {} bytes for size_bytes={}", nallocx(size_bytes, 0), size_bytes);
  }
}

}  // namespace

// NOLINTBEGIN(cppcoreguidelines-no-malloc,readability-inconsistent-declaration-parameter-name): the allocator itself.
void* operator new(size_t size_bytes) {
  if (void* object = thread_object_cache.take_object(size_bytes)) return object;
  void* buffer = size_bytes < SpillHeap::kMinBufferBytes ? malloc(size_bytes) : allocate_large_buffer(size_bytes);
  if (buffer == nullptr) throw std::bad_alloc();
  return buffer;
}

void operator delete(void* buffer) noexcept {
  SpillHeap::is_spilled(buffer) ? SpillHeap::find_heap()->get_region().release_buffer(buffer) : free(buffer);
}

void operator delete(void* buffer, size_t size_bytes) noexcept {
  if (buffer != nullptr && thread_object_cache.try_add_object(buffer, size_bytes)) return;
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
