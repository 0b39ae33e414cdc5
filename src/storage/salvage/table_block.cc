#include "storage/salvage/table_block.h"

#define XXH_INLINE_ALL
#include <lz4.h>
#include <xxhash.h>

#include <algorithm>

namespace tidemark::storage {
namespace {

constexpr char kXxh3ChecksumType = 4;
constexpr uint32_t kTableFormatVersion = 5;
constexpr uint64_t kTableMagicNumber = 0x88e241b785f4cff7;

uint32_t compute_checksum(std::string_view contents, char compression_type) {
  constexpr uint32_t kCompressionTypeMultiplier = 0x6b9083d9;
  return static_cast<uint32_t>(XXH3_64bits(contents.data(), contents.size())) ^
         (static_cast<uint8_t>(compression_type) * kCompressionTypeMultiplier);
}

std::string append_trailer(std::string contents, char compression_type) {
  const uint32_t checksum = compute_checksum(contents, compression_type);
  contents.push_back(compression_type);
  append_fixed(contents, checksum);
  return contents;
}

BlockHandle read_block_handle(ByteReader& reader) {
  return {.offset = reader.read_varint(), .content_bytes = reader.read_varint()};
}

// An index entry that shares a prefix with the previous one holds only the change of the size, zigzag-encoded.
BlockHandle read_next_handle(ByteReader& reader, const BlockHandle& previous) {
  const uint64_t zigzag = reader.read_varint();
  return {.offset = previous.get_end_offset(), .content_bytes = previous.content_bytes + (zigzag >> 1 ^ -(zigzag & 1))};
}

std::optional<std::string> decompress_contents(std::string_view stored_block) {
  if (stored_block.size() < kBlockTrailerBytes) return std::nullopt;
  const std::string_view contents = stored_block.substr(0, stored_block.size() - kBlockTrailerBytes);
  const char compression_type = stored_block[contents.size()];
  if (compression_type == kUncompressedBlock) return std::string(contents);
  ByteReader reader(contents);
  const uint64_t size_bytes = reader.read_varint();
  const std::string_view input = reader.read_remaining();
  if (compression_type != kLz4Block || size_bytes > LZ4_MAX_INPUT_SIZE) return std::nullopt;
  std::string output(size_bytes, '\0');
  const int count =
      LZ4_decompress_safe(input.data(), output.data(), static_cast<int>(input.size()), static_cast<int>(size_bytes));
  return count == static_cast<int>(size_bytes) ? std::optional(std::move(output)) : std::nullopt;
}

std::string compress_contents(std::string_view contents) {
  std::string output;
  append_varint(output, contents.size());
  const size_t header_bytes = output.size();
  const int capacity_bytes = LZ4_compressBound(static_cast<int>(contents.size()));
  output.resize(header_bytes + capacity_bytes);
  output.resize(header_bytes + LZ4_compress_default(contents.data(), output.data() + header_bytes,
                                                    static_cast<int>(contents.size()), capacity_bytes));
  return output;
}

}  // namespace

BlockHandle decode_block_handle(std::string_view bytes) {
  ByteReader reader(bytes);
  return read_block_handle(reader);
}

std::string encode_block_handle(const BlockHandle& handle) {
  std::string bytes;
  append_varint(bytes, handle.offset);
  append_varint(bytes, handle.content_bytes);
  return bytes;
}

bool has_valid_checksum(std::string_view stored_block) {
  if (stored_block.size() < kBlockTrailerBytes) return false;
  const size_t content_bytes = stored_block.size() - kBlockTrailerBytes;
  return compute_checksum(stored_block.substr(0, content_bytes), stored_block[content_bytes]) ==
         ByteReader(stored_block.substr(content_bytes + 1)).read_fixed<uint32_t>();
}

std::optional<BlockEntries> decode_block(std::string_view stored_block, BlockKind kind) {
  const std::optional<std::string> decompressed = decompress_contents(stored_block);
  if (!decompressed || decompressed->size() < sizeof(uint32_t)) return std::nullopt;
  const std::string_view contents = *decompressed;
  const uint64_t restart_count = ByteReader(contents.substr(contents.size() - sizeof(uint32_t))).read_fixed<uint32_t>();
  if (restart_count == 0) return BlockEntries();  // Release 0.4 replaced a damaged block with zeros.
  const uint64_t restart_bytes = (restart_count + 1) * sizeof(uint32_t);
  if (restart_bytes > contents.size()) return std::nullopt;
  ByteReader reader(contents.substr(0, contents.size() - restart_bytes));
  BlockEntries entries;
  std::string key;
  BlockHandle handle;
  while (reader.is_ok() && !reader.is_at_end()) {
    const uint64_t shared_bytes = reader.read_varint();
    const uint64_t unshared_bytes = reader.read_varint();
    const uint64_t value_bytes = kind == BlockKind::kData ? reader.read_varint() : 0;
    if (shared_bytes > key.size()) return std::nullopt;
    key.resize(shared_bytes);
    key.append(reader.read_bytes(unshared_bytes));
    if (kind == BlockKind::kIndex)
      handle = shared_bytes == 0 ? read_block_handle(reader) : read_next_handle(reader, handle);
    entries.push_back(
        {key, kind == BlockKind::kData ? std::string(reader.read_bytes(value_bytes)) : encode_block_handle(handle)});
  }
  return reader.is_ok() ? std::optional(std::move(entries)) : std::nullopt;
}

std::string encode_block(const BlockEntries& entries, BlockKind kind, char compression_type) {
  std::string contents;
  std::string restart_offsets;
  for (const auto& [key, value] : entries) {
    append_fixed(restart_offsets, static_cast<uint32_t>(contents.size()));
    append_varint(contents, 0);
    append_varint(contents, key.size());
    if (kind == BlockKind::kData) append_varint(contents, value.size());
    contents.append(key).append(value);
  }
  if (entries.empty()) append_fixed(restart_offsets, uint32_t{0});
  contents.append(restart_offsets);
  append_fixed(contents, static_cast<uint32_t>(restart_offsets.size() / sizeof(uint32_t)));
  return append_trailer(compression_type == kLz4Block ? compress_contents(contents) : contents, compression_type);
}

// A lookup in a block without restart points follows an uninitialized pointer in RocksDB 7.8. The contents are
// therefore only restart points, 4 bytes each, and LZ4 fits them to `content_bytes`: a few literals, a match, and more
// literals.
std::string encode_empty_block(size_t content_bytes) {
  constexpr size_t kMinMatchBytes = 4;
  constexpr size_t kMinTailBytes = 12;
  constexpr size_t kMaxTokenLength = 15;
  for (size_t tail_bytes = content_bytes - content_bytes / 256; tail_bytes >= kMinTailBytes; --tail_bytes) {
    std::string tail_header(1, static_cast<char>(std::min(tail_bytes, kMaxTokenLength) << 4));
    if (tail_bytes >= kMaxTokenLength) {
      tail_header.append((tail_bytes - kMaxTokenLength) / 255, '\xff');
      tail_header.push_back(static_cast<char>((tail_bytes - kMaxTokenLength) % 255));
    }
    for (size_t head_bytes = 1; head_bytes < kMaxTokenLength; ++head_bytes) {
      const size_t word_count = (head_bytes + kMinMatchBytes + tail_bytes + 3) / sizeof(uint32_t);
      const size_t match_bytes = word_count * sizeof(uint32_t) - head_bytes - tail_bytes;
      std::string block;
      append_varint(block, word_count * sizeof(uint32_t));
      block.push_back(static_cast<char>(head_bytes << 4 | (match_bytes - kMinMatchBytes)));
      append_fixed<uint16_t>(block.append(head_bytes, '\0'), 1);  // The offset of the match.
      if (block.size() + tail_header.size() + tail_bytes != content_bytes) continue;
      block.append(tail_header).append(tail_bytes - sizeof(uint32_t), '\0');
      append_fixed(block, static_cast<uint32_t>(word_count - 1));
      return append_trailer(std::move(block), kLz4Block);
    }
  }
  // No block with the key of a record or checkpoint is this small.
  return append_trailer(std::string(content_bytes, '\0'), kUncompressedBlock);
}

std::optional<TableFooter> decode_footer(std::string_view bytes) {
  ByteReader reader(bytes);
  reader.read_fixed<char>();
  const TableFooter footer{.metaindex = read_block_handle(reader), .index = read_block_handle(reader)};
  return encode_footer(footer) == bytes ? std::optional(footer) : std::nullopt;
}

std::string encode_footer(const TableFooter& footer) {
  std::string bytes = kXxh3ChecksumType + encode_block_handle(footer.metaindex) + encode_block_handle(footer.index);
  bytes.resize(kTableFooterBytes - sizeof(kTableFormatVersion) - sizeof(kTableMagicNumber));
  append_fixed(bytes, kTableFormatVersion);
  append_fixed(bytes, kTableMagicNumber);
  return bytes;
}

}  // namespace tidemark::storage
