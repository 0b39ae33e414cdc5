#pragma once

#include <absl/functional/any_invocable.h>

#include <cstring>

#include "base/prefetch.h"

namespace tidemark {

// Prefetches what `callback` most likely reads first. It begins with the address of its captures if they are on the
// heap, and otherwise with the first capture, which is usually a pointer. Prefetching any other value is harmless.
template <typename Signature>
void prefetch_callback(const absl::AnyInvocable<Signature>& callback) {
  const void* address = nullptr;
  std::memcpy(&address, static_cast<const void*>(&callback), sizeof(address));
  prefetch_bytes(address, 3 * kCacheLineBytes);
}

}  // namespace tidemark
