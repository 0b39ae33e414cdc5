#include "cql/schema/catalog_error.h"

#include "cql/error.h"
#include "cql/query/outcome_error.h"

namespace tidemark::cql {

absl::Status convert_catalog_error(const absl::Status& error) {
  const std::string message(error.message());
  if (absl::IsUnavailable(error)) return make_unavailable_error(Consistency::kQuorum, message);
  if (absl::IsAlreadyExists(error) || absl::IsResourceExhausted(error)) return make_error(ErrorCode::kInvalid, message);
  if (!absl::IsDeadlineExceeded(error)) return error;
  return make_write_timeout_error(Consistency::kQuorum, "SIMPLE", message);
}

}  // namespace tidemark::cql
