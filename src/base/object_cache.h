#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/prefetch.h"

namespace tidemark {

// The small objects that one thread has freed most recently, which the executable's operator new reuses first.
// A saturated event loop frees and then allocates the objects of hundreds of requests. jemalloc's thread cache holds
// about 20 of a size, and the rest leave the processor's cache. Each allocation here prefetches the next one of its
// size. Not thread-safe.
class ObjectCache {
 public:
  static constexpr size_t kMaxObjectBytes = 4096;

  // Returns the bytes that jemalloc allocates for `size_bytes`, which is from 1 to kMaxObjectBytes. Objects with equal
  // results replace each other.
  static constexpr size_t round_up_size(size_t size_bytes) {
    if (size_bytes <= kMinObjectBytes) return kMinObjectBytes;
    const size_t step_bytes = std::max<size_t>(16, std::bit_floor(size_bytes - 1) / 4);
    return (size_bytes + step_bytes - 1) / step_bytes * step_bytes;
  }

  // Lets `cache` hold objects, up to 3 MiB, and frees them on destruction. Without a Storage, a cache accepts none.
  class Storage {
   public:
    explicit Storage(ObjectCache& cache);
    ~Storage();
    Storage(const Storage&) = delete;
    Storage& operator=(const Storage&) = delete;

   private:
    ObjectCache& cache_;
    std::vector<std::vector<void*>> stacks_;
  };

  // Returns null if there is no object for `size_bytes`.
  [[nodiscard]] void* take_object(size_t size_bytes) {
    if (size_bytes - 1 >= kMaxObjectBytes) return nullptr;
    Bin& bin = get_bin(size_bytes);
    if (bin.top == bin.bottom) return nullptr;
    void* const object = *--bin.top;
    if (bin.top != bin.bottom) prefetch_bytes(bin.top[-1], std::min(size_bytes, kMaxPrefetchedBytes));
    return object;
  }

  // Returns false if the caller must free `object`.
  [[nodiscard]] bool try_add_object(void* object, size_t size_bytes) {
    if (size_bytes - 1 >= kMaxObjectBytes) return false;
    Bin& bin = get_bin(size_bytes);
    if (bin.top == bin.limit) return false;
    *bin.top++ = object;
    return true;
  }

 private:
  static constexpr size_t kMinObjectBytes = 8;
  static constexpr size_t kMaxPrefetchedBytes = 1024;
  static constexpr size_t kBinCount = 29;

  // A stack of the objects of one size.
  struct Bin {
    void** top = nullptr;
    void** bottom = nullptr;
    void** limit = nullptr;
  };

  // By (size_bytes - 1) / kMinObjectBytes.
  using BinIndexes = std::array<uint8_t, kMaxObjectBytes / kMinObjectBytes>;

  static constexpr BinIndexes compute_bin_indexes() {
    BinIndexes indexes{};
    for (size_t index = 1; index < indexes.size(); ++index) {
      const bool starts_bin = round_up_size(index * kMinObjectBytes) == index * kMinObjectBytes;
      indexes[index] = indexes[index - 1] + (starts_bin ? 1 : 0);
    }
    return indexes;
  }

  Bin& get_bin(size_t size_bytes) {
    static constexpr BinIndexes kBinIndexes = compute_bin_indexes();
    static_assert(kBinIndexes.back() == kBinCount - 1);
    return bins_[kBinIndexes[(size_bytes - 1) / kMinObjectBytes]];
  }

  std::array<Bin, kBinCount> bins_{};
};

// Only that of an event loop has a Storage. It has no destructor, since an ending thread still frees objects.
inline constinit thread_local ObjectCache thread_object_cache;

}  // namespace tidemark
