#include "storage/engine/large_read_scope.h"

#include <utility>

namespace tidemark::storage {
namespace {

constexpr size_t kMinLargeBytes = size_t{64} << 10;

thread_local LargeReadScope* current_scope = nullptr;

}  // namespace

LargeReadScope::LargeReadScope(LargeReadPermits& permits) : permits_(permits) { current_scope = this; }

LargeReadScope::~LargeReadScope() {
  current_scope = nullptr;
  if (!has_permit_) return;
  const MutexLock lock(permits_.mutex);
  ++permits_.free_count;
  permits_.released.notify_one();
}

void LargeReadScope::reserve_bytes(size_t size_bytes) {
  if (size_bytes < kMinLargeBytes || current_scope == nullptr || std::exchange(current_scope->has_permit_, true))
    return;
  LargeReadPermits& permits = current_scope->permits_;
  MutexLock lock(permits.mutex);
  permits.released.wait(lock, [&] { return permits.free_count > 0; });
  --permits.free_count;
}

}  // namespace tidemark::storage
