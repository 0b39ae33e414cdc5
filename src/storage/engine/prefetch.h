#pragma once

#include <cstddef>

namespace tidemark::storage {

inline constexpr size_t kCacheLineBytes = 64;

// Reads nothing, so the range may exceed its object.
[[gnu::always_inline]] inline void prefetch_bytes(const void* start, size_t size_bytes) {
  for (size_t offset = 0; offset < size_bytes; offset += kCacheLineBytes) {
    __builtin_prefetch(static_cast<const char*>(start) + offset, 1);
  }
}

}  // namespace tidemark::storage
