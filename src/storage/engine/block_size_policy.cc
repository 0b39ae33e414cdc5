#include "storage/engine/block_size_policy.h"

#include <algorithm>
#include <bit>
#include <utility>
#include <vector>

namespace tidemark::storage {
namespace {

constexpr size_t kMinKeysPerBlock = 32;
constexpr size_t kMaxBlockBytes = size_t{1} << 20;
// A value of this size starts a block, so that a seek to the keys before it does not read it.
constexpr size_t kLargeValueBytes = size_t{32} << 10;

class BlockSizePolicy final : public rocksdb::FlushBlockPolicy {
 public:
  BlockSizePolicy(const rocksdb::BlockBasedTableOptions& options, const rocksdb::BlockBuilder& builder)
      : min_block_bytes_(options.block_size) {
    for (size_t block_bytes = min_block_bytes_; block_bytes <= kMaxBlockBytes; block_bytes *= 2) {
      policies_.emplace_back(rocksdb::FlushBlockBySizePolicyFactory::NewFlushBlockPolicy(
          block_bytes, options.block_size_deviation, builder));
    }
  }

  bool Update(const rocksdb::Slice& key, const rocksdb::Slice& value) override {
    if (std::exchange(has_keys_, true) && value.size() >= std::max(kLargeValueBytes, kMinKeysPerBlock * key.size()))
      return true;
    const size_t index = std::bit_width(kMinKeysPerBlock * key.size() / (2 * min_block_bytes_));
    return policies_[std::min(index, policies_.size() - 1)]->Update(key, value);
  }

 private:
  size_t min_block_bytes_;
  bool has_keys_ = false;
  std::vector<std::unique_ptr<rocksdb::FlushBlockPolicy>> policies_;  // Each for twice the size of the one before.
};

class BlockSizePolicyFactory final : public rocksdb::FlushBlockPolicyFactory {
 public:
  [[nodiscard]] const char* Name() const override { return "tidemark.block_size"; }

  [[nodiscard]] rocksdb::FlushBlockPolicy* NewFlushBlockPolicy(const rocksdb::BlockBasedTableOptions& options,
                                                               const rocksdb::BlockBuilder& builder) const override {
    return std::make_unique<BlockSizePolicy>(options, builder).release();
  }
};

}  // namespace

std::shared_ptr<rocksdb::FlushBlockPolicyFactory> make_block_size_policy() {
  return std::make_shared<BlockSizePolicyFactory>();
}

}  // namespace tidemark::storage
