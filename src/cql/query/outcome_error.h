#pragma once

#include <absl/status/status.h>

#include <string_view>

#include "cql/query/statement.h"
#include "replication/shard_client.h"

// The errors whose body has further fields, from which drivers decide whether to retry.
namespace tidemark::cql {

// Nothing was written, so drivers retry on another node.
absl::Status make_unavailable_error(Consistency consistency, std::string_view message);

// The outcome is unknown. `write_type` is the protocol's, such as "SIMPLE".
absl::Status make_write_timeout_error(Consistency consistency, std::string_view write_type, std::string_view message);

absl::Status make_read_timeout_error(Consistency consistency, std::string_view message);

// A function refused its arguments.
absl::Status make_function_error(std::string_view function_name, std::string_view message);

// `outcome` is kUnavailable, kOverloaded, or the kTimeout of a read.
absl::Status make_outcome_error(Consistency consistency, replication::Outcome outcome);

}  // namespace tidemark::cql
