#include "replication/compression.h"

#include <lz4.h>

#include <array>

#include "replication/messages.h"

namespace tidemark::replication {
namespace {

constexpr size_t kMaxOriginalBytes = size_t{64} << 20;
constexpr int kSampleBytes = 16 << 10;

// Estimates from a sample in its middle whether a large message is worth compressing.
bool may_compress(std::string_view message) {
  if (message.size() < size_t{8} * kSampleBytes) return true;
  std::array<char, kSampleBytes - kSampleBytes / 12> block{};
  return LZ4_compress_default(&message[message.size() / 2], block.data(), kSampleBytes, block.size()) > 0;
}

}  // namespace

void compress_message(std::string& message) {
  if (message.size() > kMaxOriginalBytes || !may_compress(message)) return;
  std::string compressed(1, static_cast<char>(MessageType::kCompressed));
  append_varint(compressed, message.size());
  const size_t header_bytes = compressed.size();
  const size_t max_bytes = message.size() - message.size() / 8;
  if (max_bytes <= header_bytes) return;
  compressed.resize(max_bytes);
  const int block_bytes =
      LZ4_compress_default(message.data(), &compressed[header_bytes], static_cast<int>(message.size()),
                           static_cast<int>(max_bytes - header_bytes));
  if (block_bytes == 0) return;  // The block does not fit.
  compressed.resize(header_bytes + block_bytes);
  message.swap(compressed);
}

std::optional<std::string> decompress_message(std::string_view body) {
  ByteReader reader(body);
  const uint64_t size_bytes = reader.read_varint();
  if (size_bytes == 0 || size_bytes > kMaxOriginalBytes) return std::nullopt;
  const std::string_view block = reader.read_remaining();
  std::string message(size_bytes, '\0');
  const int decoded_bytes =
      LZ4_decompress_safe(block.data(), message.data(), static_cast<int>(block.size()), static_cast<int>(size_bytes));
  if (decoded_bytes != static_cast<int>(size_bytes)) return std::nullopt;
  return message;
}

}  // namespace tidemark::replication
