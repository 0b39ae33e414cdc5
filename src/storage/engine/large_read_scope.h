#pragma once

#include <condition_variable>
#include <cstddef>

#include "base/mutex.h"

namespace tidemark::storage {

// A semaphore. That of libstdc++ 12 can lose wake-ups.
struct LargeReadPermits {
  size_t free_count = 0;
  Mutex mutex;
  std::condition_variable released;
};

// A read holds all stored versions of a row at once, and their size is unknown until it reads them. While a scope
// exists, the calling thread takes one of `permits` before it first handles a large block or record, and keeps it to
// the end of the scope. So many workers can wait for small reads, and only a few hold megabytes.
class LargeReadScope {
 public:
  explicit LargeReadScope(LargeReadPermits& permits);
  LargeReadScope(const LargeReadScope&) = delete;
  LargeReadScope& operator=(const LargeReadScope&) = delete;
  ~LargeReadScope();

  // Called before `size_bytes` are allocated. May block. Does nothing outside a scope.
  static void reserve_bytes(size_t size_bytes);

 private:
  LargeReadPermits& permits_;
  bool has_permit_ = false;
};

}  // namespace tidemark::storage
