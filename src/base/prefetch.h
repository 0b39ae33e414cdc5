#pragma once

#include <cstddef>

namespace tidemark {

inline constexpr size_t kCacheLineBytes = 64;

// Reads nothing, so the range may exceed its object.
[[gnu::always_inline]] inline void prefetch_bytes(const void* start, size_t size_bytes) {
#pragma GCC unroll 8
  for (size_t offset = 0; offset < size_bytes; offset += kCacheLineBytes) {
    __builtin_prefetch(static_cast<const char*>(start) + offset, 1);
  }
  asm volatile("");  // g++ removes the calls of a function that only prefetches.
}

// Lets the cache misses on `objects` overlap, which their uses would take one after the other.
template <typename... Objects>
[[gnu::always_inline]] inline void prefetch_objects(const Objects&... objects) {
  ((prefetch_bytes(&objects, sizeof(objects)), prefetch_bytes(reinterpret_cast<const char*>(&objects + 1) - 1, 1)),
   ...);
}

}  // namespace tidemark
