#include "net/peer/frame.h"

#define XXH_INLINE_ALL
#include <fmt/format.h>
#include <xxhash.h>

#include <cstddef>

#include "base/bytes.h"
#include "base/checksum.h"
#include "base/status_macros.h"
#include "net/connection.h"

namespace tidemark::net {
namespace {

// A frame is allocated whole, which saves copies, once it is at most this many times what has arrived.
constexpr size_t kMaxReserveFactor = 16;

struct Header {
  uint32_t payload_bytes = 0;
  uint32_t payload_checksum = 0;
  FrameType type{};
  ShardId shard_id{};
  // Detects a damaged length at once, instead of after waiting for that many bytes.
  uint16_t header_checksum = 0;
};
static_assert(sizeof(Header) == kFrameHeaderBytes);

uint16_t compute_header_checksum(const Header& header) {
  return static_cast<uint16_t>(XXH3_64bits(&header, offsetof(Header, header_checksum)));
}

uint32_t compute_payload_checksum(std::string_view payload) { return static_cast<uint32_t>(compute_checksum(payload)); }

Header read_header(std::string_view bytes) { return ByteReader(bytes).read_fixed<Header>(); }

absl::Status deliver_frame(std::string_view bytes, absl::FunctionRef<absl::Status(const Frame&)> on_frame) {
  const Header header = read_header(bytes);
  const std::string_view payload = bytes.substr(kFrameHeaderBytes);
  if (compute_payload_checksum(payload) != header.payload_checksum) {
    return absl::DataLossError(fmt::format("frame payload checksum mismatch: payload_bytes={}", payload.size()));
  }
  return on_frame({.type = header.type, .shard_id = header.shard_id, .payload = payload});
}

// Moves bytes from `source` to `buffer` until it has `size_bytes`. Returns whether it has.
bool fill_buffer(std::string& buffer, size_t size_bytes, std::string_view& source) {
  if (buffer.size() < size_bytes) {
    const std::string_view prefix = source.substr(0, size_bytes - buffer.size());
    buffer.append(prefix);
    source.remove_prefix(prefix.size());
  }
  return buffer.size() >= size_bytes;
}

}  // namespace

void append_frame(std::string& output, const Frame& frame) {
  Header header{.payload_bytes = static_cast<uint32_t>(frame.payload.size()),
                .payload_checksum = compute_payload_checksum(frame.payload),
                .type = frame.type,
                .shard_id = frame.shard_id};
  header.header_checksum = compute_header_checksum(header);
  append_fixed(output, header);
  output.append(frame.payload);
}

absl::Status FrameParser::read_frame_size(std::string_view header_bytes, size_t& frame_bytes) const {
  const Header header = read_header(header_bytes);
  if (compute_header_checksum(header) != header.header_checksum) {
    return absl::DataLossError("frame header checksum mismatch; the other side may use TLS or another protocol");
  }
  if (header.payload_bytes > max_payload_bytes_) {
    return absl::ResourceExhaustedError(
        fmt::format("frame too large: payload_bytes={} limit={}", header.payload_bytes, max_payload_bytes_));
  }
  frame_bytes = kFrameHeaderBytes + header.payload_bytes;
  return absl::OkStatus();
}

absl::Status FrameParser::parse_frames(std::string_view bytes, absl::FunctionRef<absl::Status(const Frame&)> on_frame) {
  size_t frame_bytes = 0;
  if (has_partial_frame()) {
    if (!fill_buffer(partial_frame_, kFrameHeaderBytes, bytes)) return absl::OkStatus();
    TIDEMARK_RETURN_IF_ERROR(read_frame_size(partial_frame_, frame_bytes));
    if (frame_bytes <= kMaxReserveFactor * (partial_frame_.size() + bytes.size())) partial_frame_.reserve(frame_bytes);
    if (!fill_buffer(partial_frame_, frame_bytes, bytes)) return absl::OkStatus();
    TIDEMARK_RETURN_IF_ERROR(deliver_frame(partial_frame_, on_frame));
    reset_buffer(partial_frame_);
  }
  while (bytes.size() >= kFrameHeaderBytes) {
    TIDEMARK_RETURN_IF_ERROR(read_frame_size(bytes, frame_bytes));
    if (bytes.size() < frame_bytes) break;
    TIDEMARK_RETURN_IF_ERROR(deliver_frame(bytes.substr(0, frame_bytes), on_frame));
    bytes.remove_prefix(frame_bytes);
  }
  partial_frame_.append(bytes);
  return absl::OkStatus();
}

}  // namespace tidemark::net
