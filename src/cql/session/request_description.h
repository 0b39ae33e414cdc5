#pragma once

#include <absl/types/span.h>

#include <string>
#include <string_view>

#include "cql/query/table_schema.h"
#include "cql/types/wire.h"

// Turns parts of a request into bounded, valid UTF-8 for operators.
namespace tidemark::cql {

class ClientRequest;
struct StatementPlan;

inline constexpr size_t kMaxDescriptionBytes = 512;

// Cuts `text` to about `max_bytes`, and escapes it if it is not UTF-8.
std::string truncate_text(std::string_view text, size_t max_bytes = kMaxDescriptionBytes);

// Returns `statement` without comments, and with "?" for each constant, so that it holds no value and no password.
std::string redact_statement(std::string_view statement);

// Returns "id = 42 AND region = 'east'", or hexadecimal digits if `partition_key` is no key of `table`.
std::string format_partition_key(const TableSchema& table, std::string_view partition_key);

// Returns "id = 42, name = 'x'". The values need not be valid.
std::string format_bound_values(const StatementPlan& plan, absl::Span<const Value> values);

// Returns the text of the statement, or of the first one of a batch. `request` has started.
std::string find_statement_text(const ClientRequest& request);

}  // namespace tidemark::cql
