#pragma once

#include <absl/status/status.h>

namespace tidemark::cql {

// Gives an error of the catalog its CQL code. Any other status is returned unchanged.
absl::Status convert_catalog_error(const absl::Status& error);

}  // namespace tidemark::cql
