#include "storage/engine/block_check_scope.h"

#define XXH_INLINE_ALL
#include <fmt/format.h>
#include <xxhash.h>

#include <utility>

#include "base/bytes.h"

namespace tidemark::storage {
namespace {

thread_local BlockCheckScope* current_scope = nullptr;

// Checks a block of RocksDB's table format 5 with kXXH3: contents, a compression type and a 32-bit checksum of both.
bool has_valid_checksum(std::string_view block) {
  constexpr size_t kTrailerBytes = 5;
  constexpr uint32_t kCompressionTypeMultiplier = 0x6b9083d9;
  if (block.size() < kTrailerBytes) return false;
  const size_t content_bytes = block.size() - kTrailerBytes;
  const auto content_hash = static_cast<uint32_t>(XXH3_64bits(block.data(), content_bytes));
  ByteReader trailer(block.substr(content_bytes));
  const uint32_t checksum = content_hash ^ (trailer.read_fixed<uint8_t>() * kCompressionTypeMultiplier);
  return checksum == trailer.read_fixed<uint32_t>();
}

}  // namespace

BlockCheckScope::BlockCheckScope() : outer_scope_(std::exchange(current_scope, this)) {}
BlockCheckScope::~BlockCheckScope() { current_scope = outer_scope_; }

void BlockCheckScope::check_read(std::string_view path, uint64_t offset, const rocksdb::Status& read_status,
                                 std::string_view block) {
  if (current_scope == nullptr || !current_scope->status_.ok()) return;
  if (!read_status.ok()) {
    current_scope->status_ = read_status;
  } else if (!has_valid_checksum(block)) {
    current_scope->status_ =
        rocksdb::Status::Corruption(fmt::format("block checksum mismatch in {} at offset {}", path, offset));
  }
}

}  // namespace tidemark::storage
