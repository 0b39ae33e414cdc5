#include "cql/schema/catalog_error.h"

#include "cql/error.h"
#include "cql/query/statement.h"

namespace tidemark::cql {
namespace {

std::string encode_replica_counts(int32_t first_count, int32_t second_count) {
  return encode_number(static_cast<uint16_t>(Consistency::kQuorum)) + encode_number(first_count) +
         encode_number(second_count);
}

}  // namespace

absl::Status make_unavailable_error(std::string_view message) {
  return make_error(ErrorCode::kUnavailable, message, encode_replica_counts(2, 1));
}

absl::Status convert_catalog_error(const absl::Status& error) {
  const std::string message(error.message());
  if (absl::IsUnavailable(error)) return make_unavailable_error(message);
  if (absl::IsAlreadyExists(error) || absl::IsResourceExhausted(error)) return make_error(ErrorCode::kInvalid, message);
  if (!absl::IsDeadlineExceeded(error)) return error;
  std::string details = encode_replica_counts(1, 2);
  append_short_bytes(details, "SIMPLE");
  return make_error(ErrorCode::kWriteTimeout, message, details);
}

}  // namespace tidemark::cql
