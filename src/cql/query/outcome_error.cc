#include "cql/query/outcome_error.h"

#include "cql/error.h"

namespace tidemark::cql {
namespace {

constexpr int32_t kQuorumSize = 2;

std::string encode_counts(Consistency consistency, int32_t first_count, int32_t second_count) {
  return encode_number(to_underlying(consistency)) + encode_number(first_count) + encode_number(second_count);
}

}  // namespace

absl::Status make_unavailable_error(Consistency consistency, std::string_view message) {
  return make_error(ErrorCode::kUnavailable, message, encode_counts(consistency, kQuorumSize, kQuorumSize - 1));
}

absl::Status make_write_timeout_error(Consistency consistency, std::string_view write_type, std::string_view message) {
  std::string details = encode_counts(consistency, 0, kQuorumSize);
  append_short_bytes(details, write_type);
  return make_error(ErrorCode::kWriteTimeout, message, details);
}

absl::Status make_read_timeout_error(Consistency consistency, std::string_view message) {
  return make_error(ErrorCode::kReadTimeout, message, encode_counts(consistency, 0, 1) + '\0');
}

absl::Status make_function_error(std::string_view function_name, std::string_view message) {
  std::string details;
  append_short_bytes(details, "system");
  append_short_bytes(details, function_name);
  append_big_endian<uint16_t>(details, 0);  // The list of argument types.
  return make_error(ErrorCode::kFunctionFailure, message, details);
}

absl::Status make_outcome_error(Consistency consistency, replication::Outcome outcome) {
  if (outcome == replication::Outcome::kTimeout) {
    return make_read_timeout_error(consistency, "No current replica answered the read in time");
  }
  if (outcome == replication::Outcome::kOverloaded) {
    return make_error(ErrorCode::kOverloaded, "The replicas are overloaded; the request had no effect");
  }
  return make_unavailable_error(consistency, "Too few replicas are reachable; the request had no effect");
}

}  // namespace tidemark::cql
