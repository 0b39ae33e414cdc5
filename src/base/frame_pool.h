#pragma once

#include <cstddef>

namespace tidemark {

// The allocator of coroutine frames. Each thread keeps a bounded number of released frames, and any thread may release
// a frame. With AddressSanitizer, no frame is reused.
void* allocate_frame(size_t size_bytes);
void release_frame(void* frame, size_t size_bytes) noexcept;

}  // namespace tidemark
