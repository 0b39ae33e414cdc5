#include "base/frame_pool.h"

#include <array>
#include <new>
#include <utility>

namespace tidemark {
namespace {

constexpr size_t kSizeClassBytes = 64;
constexpr size_t kSizeClassCount = 128;
#ifdef __SANITIZE_ADDRESS__
constexpr size_t kMaxPooledBytes = 0;
#else
constexpr size_t kMaxPooledBytes = size_t{2} << 20;
#endif

struct FreeFrame {
  FreeFrame* next;
};

// Has no destructor, because other destructors of an ending thread can still release frames.
struct FramePool {
  std::array<FreeFrame*, kSizeClassCount> free_lists{};
  size_t spare_bytes = 0;  // Zero unless the thread's PoolOwner exists.
};
constinit thread_local FramePool pool;

struct PoolOwner {
  PoolOwner() { pool.spare_bytes = kMaxPooledBytes; }
  ~PoolOwner() {
    pool.spare_bytes = 0;
    for (FreeFrame*& frame : pool.free_lists) {
      while (frame != nullptr) operator delete(std::exchange(frame, frame->next));
    }
  }
};

size_t get_size_class(size_t size_bytes) { return (size_bytes + kSizeClassBytes - 1) / kSizeClassBytes; }

}  // namespace

void* allocate_frame(size_t size_bytes) {
  const size_t size_class = get_size_class(size_bytes);
  const size_t class_bytes = size_class * kSizeClassBytes;
  if (size_class < kSizeClassCount && pool.free_lists[size_class] != nullptr) {
    pool.spare_bytes += class_bytes;
    FreeFrame* const frame = pool.free_lists[size_class];
    pool.free_lists[size_class] = frame->next;
    if (frame->next != nullptr) prefetch_frame(frame->next, class_bytes);
    return frame;
  }
  thread_local const PoolOwner kOwner;
  return operator new(class_bytes);
}

void release_frame(void* frame, size_t size_bytes) noexcept {
  const size_t size_class = get_size_class(size_bytes);
  const size_t class_bytes = size_class * kSizeClassBytes;
  if (size_class >= kSizeClassCount || class_bytes > pool.spare_bytes) return operator delete(frame);
  pool.spare_bytes -= class_bytes;
  pool.free_lists[size_class] = new (frame) FreeFrame{pool.free_lists[size_class]};
}

}  // namespace tidemark
