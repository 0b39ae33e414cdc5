#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "base/ids.h"

// The framing of peer connections (docs/formats/peer-protocol.md).
namespace tidemark::net {

inline constexpr size_t kFrameHeaderBytes = 12;
inline constexpr size_t kMaxMessageBytes = size_t{64} << 20;

// Values below 128 are those of Protocol, with or without kCompactFormatFlag. The values are part of the wire format.
enum class FrameType : uint8_t { kHello = 128, kPing = 129, kPong = 130, kKeepalive = 131, kPiece = 132 };

// Each has its own connection. kControl carries the clock and gossip, which a backlog of requests must not delay. The
// values are part of the wire format.
enum class LinkChannel : uint8_t { kLive = 0, kBulk = 1, kControl = 2 };

// Added to the Protocol of a message whose sender writes format::kCompactFormat.
inline constexpr uint8_t kCompactFormatFlag = 64;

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
