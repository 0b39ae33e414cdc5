#pragma once

#include <absl/status/status.h>

#include <string_view>

namespace tidemark::cql {

// Returns the kUnavailable error of a request that changed nothing. Drivers retry it on another node.
absl::Status make_unavailable_error(std::string_view message);

// Gives an error of the catalog its CQL code. Any other status is returned unchanged.
absl::Status convert_catalog_error(const absl::Status& error);

}  // namespace tidemark::cql
