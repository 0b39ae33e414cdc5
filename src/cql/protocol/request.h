#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/status/statusor.h>

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cql/protocol/frame.h"
#include "cql/query/statement.h"

// Decoders of request bodies. Results refer to the body. Malformed input yields kProtocolError.
namespace tidemark::cql {

using ValueList = absl::InlinedVector<Value, 16>;

// A QUERY or EXECUTE message. Not copyable, because `options` refers to `values` and `value_names`.
struct StatementMessage {
  std::string_view statement;  // The text, or the prepared id.
  QueryOptions options;
  ValueList values;
  std::vector<std::string_view> value_names;

  StatementMessage() = default;
  StatementMessage(const StatementMessage&) = delete;
  StatementMessage& operator=(const StatementMessage&) = delete;
};

struct BatchMessage {
  struct Entry {
    bool is_prepared = false;
    std::string_view statement;  // The text, or the prepared id.
    size_t first_value_index = 0;
    size_t value_count = 0;
  };

  BatchKind kind = BatchKind::kLogged;
  Consistency consistency = Consistency::kLocalOne;
  std::vector<Entry> entries;
  std::vector<Value> values;
};

struct Credentials {
  std::string role_name;
  std::string password;
};

inline constexpr std::string_view kRequestIdPayloadKey = "tidemark-request-id";

// Returns what follows the custom payload at the start of `body`. Sets `request_id` if that has kRequestIdPayloadKey.
absl::StatusOr<std::string_view> read_custom_payload(std::string_view body, std::string_view& request_id);

absl::StatusOr<std::map<std::string_view, std::string_view>> decode_startup(std::string_view body);
absl::StatusOr<std::vector<std::string_view>> decode_register(std::string_view body);
absl::StatusOr<std::string_view> decode_prepare(std::string_view body);
absl::StatusOr<BatchMessage> decode_batch(std::string_view body);

// `opcode` is kQuery or kExecute.
absl::Status decode_statement_message(Opcode opcode, std::string_view body, StatementMessage& message);

// Returns the time at which the driver started a QUERY, EXECUTE or BATCH, if the body has one. A request for a further
// page has none, because it may repeat that of the first page.
std::optional<int64_t> peek_timestamp(Opcode opcode, std::string_view body);

// These return the id at the start of an EXECUTE body or the text of a QUERY, or an empty view if it is truncated.
std::string_view peek_prepared_id(std::string_view body);
std::string_view peek_query_text(std::string_view body);

// Decodes a SASL PLAIN token; a malformed one yields kBadCredentials.
absl::StatusOr<Credentials> decode_auth_response(std::string_view body);

}  // namespace tidemark::cql
