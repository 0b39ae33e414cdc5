#include "cql/error.h"

#include <absl/strings/cord.h>

#include "base/bytes.h"

namespace tidemark::cql {
namespace {

// The payload is the fixed-width code followed by the details.
constexpr char kPayloadUrl[] = "tidemark/cql-error";
// Messages quote user input; the protocol limits them to 65,535 bytes.
constexpr size_t kMaxMessageBytes = 2048;

// Truncates at a character boundary, because drivers decode messages as strict UTF-8.
std::string truncate_message(std::string_view message) {
  if (message.size() <= kMaxMessageBytes) return std::string(message);
  size_t size_bytes = kMaxMessageBytes;
  while (size_bytes > 0 && (static_cast<uint8_t>(message[size_bytes]) & 0xc0) == 0x80) --size_bytes;
  return std::string(message.substr(0, size_bytes)) + "...";
}

}  // namespace

absl::Status make_error(ErrorCode code, std::string_view message, std::string_view details) {
  absl::Status status(code == ErrorCode::kInvalid ? absl::StatusCode::kInvalidArgument : absl::StatusCode::kUnknown,
                      truncate_message(message));
  std::string payload;
  append_fixed(payload, code);
  payload.append(details);
  status.SetPayload(kPayloadUrl, absl::Cord(payload));
  return status;
}

ErrorCode get_error_code(const absl::Status& status) {
  if (const auto payload = status.GetPayload(kPayloadUrl)) {
    const std::string bytes(*payload);
    return ByteReader(bytes).read_fixed<ErrorCode>();
  }
  switch (status.code()) {
    case absl::StatusCode::kInvalidArgument:
    case absl::StatusCode::kNotFound:
    case absl::StatusCode::kFailedPrecondition:
    case absl::StatusCode::kUnimplemented:
      return ErrorCode::kInvalid;
    case absl::StatusCode::kPermissionDenied:
      return ErrorCode::kUnauthorized;
    case absl::StatusCode::kResourceExhausted:
      return ErrorCode::kOverloaded;
    default:
      return ErrorCode::kServerError;
  }
}

std::string get_error_details(const absl::Status& status) {
  const auto payload = status.GetPayload(kPayloadUrl);
  return payload ? std::string(*payload).substr(sizeof(ErrorCode)) : std::string();
}

absl::Status make_unsupported_error(std::string_view feature, std::string_view advice) {
  return make_invalid_error("{} is not supported by Tidemark{}{}", feature, advice.empty() ? "" : ": ", advice);
}

}  // namespace tidemark::cql
