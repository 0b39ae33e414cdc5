#pragma once

#include <absl/status/status.h>
#include <fmt/format.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace tidemark::cql {

// The error codes of native protocol v4.
enum class ErrorCode : int32_t {
  kServerError = 0x0000,
  kProtocolError = 0x000A,
  kBadCredentials = 0x0100,
  kUnavailable = 0x1000,
  kOverloaded = 0x1001,
  kIsBootstrapping = 0x1002,
  kTruncateError = 0x1003,
  kWriteTimeout = 0x1100,
  kReadTimeout = 0x1200,
  kReadFailure = 0x1300,
  kFunctionFailure = 0x1400,
  kSyntaxError = 0x2000,
  kUnauthorized = 0x2100,
  kInvalid = 0x2200,
  kConfigError = 0x2300,
  kAlreadyExists = 0x2400,
  kUnprepared = 0x2500,
};

// Returns a status that carries `code`. `details` holds the encoded fields that follow the message in the ERROR body.
absl::Status make_error(ErrorCode code, std::string_view message, std::string_view details = {});

// Returns the code given to make_error. Other statuses map to kInvalid (InvalidArgument, NotFound, FailedPrecondition,
// Unimplemented), kUnauthorized (PermissionDenied), kOverloaded (ResourceExhausted) or kServerError.
ErrorCode get_error_code(const absl::Status& status);

// Returns the `details` given to make_error, or an empty string.
std::string get_error_details(const absl::Status& status);

template <typename... Arguments>
absl::Status make_invalid_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::kInvalid, fmt::format(format, std::forward<Arguments>(arguments)...));
}

// Returns an error that the client sees as kInvalid, but whose status code is NotFound: a newer schema may resolve it.
template <typename... Arguments>
absl::Status make_unknown_name_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return absl::NotFoundError(make_invalid_error(format, std::forward<Arguments>(arguments)...).message());
}

// Returns the kInvalid error "<feature> is not supported by Tidemark", followed by `advice` if it is not empty.
absl::Status make_unsupported_error(std::string_view feature, std::string_view advice = {});

}  // namespace tidemark::cql
