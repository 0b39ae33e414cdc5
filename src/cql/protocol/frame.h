#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace tidemark::cql {

inline constexpr uint8_t kProtocolVersion = 4;
inline constexpr std::string_view kCqlVersion = "3.4.7";
inline constexpr size_t kFrameHeaderBytes = 9;
// Limits of a request's body, before and after decompression.
inline constexpr size_t kMaxRequestBytes = size_t{16} << 20;
inline constexpr size_t kMaxHandshakeRequestBytes = size_t{64} << 10;

using StreamId = int16_t;
inline constexpr StreamId kEventStreamId = -1;

enum class Opcode : uint8_t {
  kError = 0x00,
  kStartup = 0x01,
  kReady = 0x02,
  kAuthenticate = 0x03,
  kOptions = 0x05,
  kSupported = 0x06,
  kQuery = 0x07,
  kResult = 0x08,
  kPrepare = 0x09,
  kExecute = 0x0a,
  kRegister = 0x0b,
  kEvent = 0x0c,
  kBatch = 0x0d,
  kAuthResponse = 0x0f,
  kAuthSuccess = 0x10,
};

inline constexpr uint8_t kCompressedFlag = 0x01;
inline constexpr uint8_t kTracingFlag = 0x02;
inline constexpr uint8_t kCustomPayloadFlag = 0x04;
inline constexpr uint8_t kWarningFlag = 0x08;

struct FrameHeader {
  uint8_t version = 0;  // Includes the direction bit, which is clear in a request.
  uint8_t flags = 0;
  StreamId stream_id = 0;
  Opcode opcode{};
  uint32_t body_bytes = 0;
};

// The size of the header of a frame that starts with `first_byte`: protocol versions 1 and 2 have a shorter one.
size_t get_header_size(char first_byte);

// `bytes` holds at least get_header_size(bytes[0]) bytes.
FrameHeader decode_frame_header(std::string_view bytes);

// Appends a response header and returns its offset. Append the body, then call finish_frame.
size_t begin_frame(std::string& output, StreamId stream_id, Opcode opcode, uint8_t flags = 0);

// Completes the frame at `frame_offset`, which is the last one in `output`. With `is_lz4_enabled`, compresses the body
// if it is large enough to gain from it.
void finish_frame(std::string& output, size_t frame_offset, bool is_lz4_enabled = false);

// Returns InvalidArgument if `body` is not an LZ4 frame body, and ResourceExhausted if it expands to more than
// `max_bytes`.
absl::StatusOr<std::string> decompress_body(std::string_view body, size_t max_bytes);

}  // namespace tidemark::cql
