#include "cql/protocol/frame.h"

#include <fmt/format.h>
#include <lz4.h>

#include <array>
#include <cstring>

#include "cql/types/wire.h"

namespace tidemark::cql {
namespace {

constexpr uint8_t kResponseBit = 0x80;
constexpr size_t kFlagsOffset = 1;
constexpr size_t kLengthOffset = 5;
constexpr size_t kMinCompressedBodyBytes = 512;
constexpr size_t kMaxLz4ExpansionRatio = 255;

void compress_body(std::string& output, size_t frame_offset) {
  const size_t body_offset = frame_offset + kFrameHeaderBytes;
  const int body_bytes = static_cast<int>(output.size() - body_offset);
  // The capacity makes LZ4 give up unless the body shrinks.
  std::string compressed(body_bytes - sizeof(int32_t), '\0');
  const int compressed_bytes =
      LZ4_compress_default(&output[body_offset], compressed.data(), body_bytes, static_cast<int>(compressed.size()));
  if (compressed_bytes <= 0) return;
  output.resize(body_offset);
  append_big_endian<int32_t>(output, body_bytes);
  output.append(compressed, 0, compressed_bytes);
  output[frame_offset + kFlagsOffset] |= kCompressedFlag;
}

}  // namespace

size_t get_header_size(char first_byte) {
  const uint8_t version = static_cast<uint8_t>(first_byte) & ~kResponseBit;
  return version < 3 ? kFrameHeaderBytes - 1 : kFrameHeaderBytes;
}

FrameHeader decode_frame_header(std::string_view bytes) {
  ByteReader reader(bytes);
  FrameHeader header;
  header.version = reader.read_fixed<uint8_t>();
  header.flags = reader.read_fixed<uint8_t>();
  const bool has_short_stream_id = get_header_size(bytes[0]) == kFrameHeaderBytes;
  header.stream_id =
      static_cast<StreamId>(has_short_stream_id ? read_big_endian<uint16_t>(reader) : reader.read_fixed<uint8_t>());
  header.opcode = static_cast<Opcode>(reader.read_fixed<uint8_t>());
  header.body_bytes = read_big_endian<uint32_t>(reader);
  return header;
}

size_t begin_frame(std::string& output, StreamId stream_id, Opcode opcode, uint8_t flags) {
  const size_t frame_offset = output.size();
  const auto stream_bits = static_cast<uint16_t>(stream_id);
  const std::array<uint8_t, kFrameHeaderBytes> header = {
      kResponseBit | kProtocolVersion, flags, static_cast<uint8_t>(stream_bits >> 8), static_cast<uint8_t>(stream_bits),
      static_cast<uint8_t>(opcode)};
  output.append(reinterpret_cast<const char*>(header.data()), header.size());
  return frame_offset;
}

void finish_frame(std::string& output, size_t frame_offset, bool is_lz4_enabled) {
  const size_t body_offset = frame_offset + kFrameHeaderBytes;
  if (is_lz4_enabled && output.size() - body_offset >= kMinCompressedBodyBytes) compress_body(output, frame_offset);
  const uint32_t length = swap_bytes(static_cast<uint32_t>(output.size() - body_offset));
  std::memcpy(&output[frame_offset + kLengthOffset], &length, sizeof(length));
}

absl::StatusOr<std::string> decompress_body(std::string_view body, size_t max_bytes) {
  ByteReader reader(body);
  const auto expanded_bytes = read_big_endian<uint32_t>(reader);
  if (expanded_bytes > max_bytes) {
    return absl::ResourceExhaustedError(
        fmt::format("The LZ4 body expands to {} bytes, above the limit of {} bytes", expanded_bytes, max_bytes));
  }
  const std::string_view block = reader.get_remaining();
  if (reader.is_ok() && expanded_bytes <= block.size() * kMaxLz4ExpansionRatio) {
    std::string expanded(expanded_bytes, '\0');
    const auto capacity = static_cast<int>(expanded_bytes);
    if (capacity == 0 ||
        LZ4_decompress_safe(block.data(), expanded.data(), static_cast<int>(block.size()), capacity) == capacity) {
      return expanded;
    }
  }
  return absl::InvalidArgumentError("The frame body is not valid LZ4 data");
}

}  // namespace tidemark::cql
