#include "storage/engine/large_read_scope.h"

#include <utility>

namespace tidemark::storage {
namespace {

constexpr size_t kMinLargeBytes = size_t{64} << 10;

thread_local LargeReadScope* current_scope = nullptr;

class BlockAllocator final : public rocksdb::MemoryAllocator {
 public:
  [[nodiscard]] const char* Name() const override { return "tidemark.blocks"; }

  void* Allocate(size_t size_bytes) override {
    LargeReadScope::reserve_bytes(size_bytes);
    return ::operator new(size_bytes);
  }
  void Deallocate(void* block) override { ::operator delete(block); }
};

}  // namespace

LargeReadScope::LargeReadScope(LargeReadPermits& permits) : permits_(permits) { current_scope = this; }

LargeReadScope::~LargeReadScope() {
  current_scope = nullptr;
  if (!has_permit_) return;
  const std::lock_guard lock(permits_.mutex);
  ++permits_.free_count;
  permits_.released.notify_one();
}

void LargeReadScope::reserve_bytes(size_t size_bytes) {
  if (size_bytes < kMinLargeBytes || current_scope == nullptr || std::exchange(current_scope->has_permit_, true))
    return;
  LargeReadPermits& permits = current_scope->permits_;
  std::unique_lock lock(permits.mutex);
  permits.released.wait(lock, [&] { return permits.free_count > 0; });
  --permits.free_count;
}

std::shared_ptr<rocksdb::MemoryAllocator> LargeReadScope::make_block_allocator() {
  return std::make_shared<BlockAllocator>();
}

}  // namespace tidemark::storage
