#include "storage/engine/block_allocator.h"

#include <atomic>

#include "storage/engine/large_read_scope.h"
#include "storage/spill_heap.h"

namespace tidemark::storage {
namespace {

constexpr size_t kMinOversizedBytes = size_t{4} << 20;
constexpr size_t kOversizedChargeBytes = size_t{128} << 10;

std::atomic<bool> is_oversized_block_read = false;

bool is_oversized_block(void* block, size_t size_bytes) {
  return size_bytes >= kMinOversizedBytes && SpillHeap::is_spilled(block);
}

class BlockAllocator final : public rocksdb::MemoryAllocator {
 public:
  [[nodiscard]] const char* Name() const override { return "tidemark.blocks"; }

  void* Allocate(size_t size_bytes) override {
    LargeReadScope::reserve_bytes(size_bytes);
    void* block = ::operator new(size_bytes);
    if (is_oversized_block(block, size_bytes)) is_oversized_block_read = true;
    return block;
  }
  void Deallocate(void* block) override { ::operator delete(block); }

  // The cache charges this size.
  size_t UsableSize(void* block, size_t size_bytes) const override {
    return is_oversized_block(block, size_bytes) ? kOversizedChargeBytes : size_bytes;
  }
};

class OversizedBlockEvictor final : public rocksdb::EventListener {
 public:
  explicit OversizedBlockEvictor(std::shared_ptr<rocksdb::Cache> cache) : cache_(std::move(cache)) {}

  void OnCompactionCompleted(rocksdb::DB* /*database*/, const rocksdb::CompactionJobInfo& /*compaction*/) override {
    if (is_oversized_block_read.exchange(false)) cache_->EraseUnRefEntries();
  }

 private:
  const std::shared_ptr<rocksdb::Cache> cache_;
};

}  // namespace

std::shared_ptr<rocksdb::MemoryAllocator> make_block_allocator() { return std::make_shared<BlockAllocator>(); }

bool has_oversized_blocks() { return is_oversized_block_read.load(std::memory_order_relaxed); }

std::shared_ptr<rocksdb::EventListener> make_oversized_block_evictor(std::shared_ptr<rocksdb::Cache> cache) {
  return std::make_shared<OversizedBlockEvictor>(std::move(cache));
}

}  // namespace tidemark::storage
