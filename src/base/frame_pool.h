#pragma once

#include <cstddef>

namespace tidemark {

// The allocator of coroutine frames. Each thread keeps a bounded number of released frames, and any thread may release
// a frame. With AddressSanitizer, no frame is reused.
void* allocate_frame(size_t size_bytes);
void release_frame(void* frame, size_t size_bytes) noexcept;

// With thousands of requests in flight, a frame has usually left the cache during its wait.
inline void prefetch_frame(const void* frame, size_t size_bytes = 512) {
  constexpr size_t kCacheLineBytes = 64;
  for (size_t offset = 0; offset < size_bytes; offset += kCacheLineBytes)
    __builtin_prefetch(static_cast<const char*>(frame) + offset);
}

}  // namespace tidemark
