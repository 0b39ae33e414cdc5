#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "base/transport.h"
#include "format/release.h"

// The framing of peer connections (docs/formats/peer-protocol.md).
namespace tidemark::net {

inline constexpr size_t kFrameHeaderBytes = 12;
inline constexpr size_t kMaxMessageBytes = size_t{64} << 20;

// Values outside 128 to 159 are results of make_message_type. The values are part of the wire format.
enum class FrameType : uint8_t { kHello = 128, kPing = 129, kPong = 130, kKeepalive = 131, kPiece = 132 };

// Each has its own connection. kControl carries the clock and gossip, which a backlog of requests must not delay. The
// values are part of the wire format.
enum class LinkChannel : uint8_t { kLive = 0, kBulk = 1, kControl = 2 };

inline constexpr uint8_t kProtocolMask = 31;
inline constexpr uint8_t kFormatShift = 5;
// The upper three bits of a type. Format 1 is encoded as zero, and the formats from 4 up skip this value.
inline constexpr uint8_t kConnectionFrameCode = to_underlying(FrameType::kHello) >> kFormatShift;
static_assert(format::kNewestFormat <= 6, "the type of a frame has three bits for the format");

// `format` is the sender's active format.
constexpr FrameType make_message_type(Protocol protocol, format::FormatVersion format) {
  const uint32_t code = format == format::kOldestFormat ? 0 : format + (format >= kConnectionFrameCode ? 1 : 0);
  return static_cast<FrameType>(to_underlying(protocol) | code << kFormatShift);
}
constexpr bool is_message_type(FrameType type) { return to_underlying(type) >> kFormatShift != kConnectionFrameCode; }
constexpr Protocol get_protocol(FrameType type) { return static_cast<Protocol>(to_underlying(type) & kProtocolMask); }
constexpr format::FormatVersion get_format(FrameType type) {
  const uint32_t code = to_underlying(type) >> kFormatShift;
  return code > kConnectionFrameCode ? code - 1 : std::max(code, format::kOldestFormat);
}

struct Frame {
  FrameType type{};
  ShardId shard_id{};
  std::string_view payload;  // At most kMaxMessageBytes.
};

void append_frame(std::string& output, const Frame& frame);

// Splits a byte stream into frames. Copies only frames that span several calls, and allocates only for bytes that have
// arrived.
class FrameParser {
 public:
  explicit FrameParser(size_t max_payload_bytes) : max_payload_bytes_(max_payload_bytes) {}

  // Calls `on_frame` for each complete frame; the payload is valid only during that call. Returns DataLoss for a
  // checksum mismatch, ResourceExhausted for an oversized frame, or the first error of `on_frame`. After an error the
  // parser must not be used.
  absl::Status parse_frames(std::string_view bytes, absl::FunctionRef<absl::Status(const Frame&)> on_frame);

  // Applies from the next frame. May be called by `on_frame`.
  void set_max_payload_bytes(size_t max_payload_bytes) { max_payload_bytes_ = max_payload_bytes; }

  [[nodiscard]] bool has_partial_frame() const { return !partial_frame_.empty(); }

 private:
  absl::Status read_frame_size(std::string_view header, size_t& frame_bytes) const;

  size_t max_payload_bytes_;
  std::string partial_frame_;
};

}  // namespace tidemark::net
