// The client's side of version 4 of the native protocol, for the types that the workload uses.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "cql/error.h"
#include "cql/protocol/frame.h"

namespace tidemark::simulation::application {

enum class Consistency : uint16_t { kQuorum = 4, kLocalQuorum = 6, kSerial = 8, kLocalOne = 10 };
enum class BatchType : uint8_t { kLogged = 0, kUnlogged = 1, kCounter = 2 };

// A list, or one number or boolean. Null is empty.
using Value = std::vector<int64_t>;
using ResultRow = std::map<std::string, Value>;  // By column name.

struct Statement {
  // The text with literals instead of bind markers.
  [[nodiscard]] std::string format_with_literals() const;

  std::string text;
  std::vector<std::variant<int, int64_t, Value>> arguments;  // An int, a counter or a list<int> for each `?`.
};

struct Request {
  [[nodiscard]] std::string describe_request() const;

  std::vector<Statement> statements;  // Exactly one, unless there is a batch_type.
  std::optional<BatchType> batch_type;
  Consistency consistency = Consistency::kLocalQuorum;
  std::optional<int64_t> timestamp_micros;
  std::string request_id;  // Empty if it has none.
  int page_size = 0;       // Zero turns paging off.
  std::string paging_state;
};

struct Column {
  std::string name;
  bool is_list = false;
};

struct PreparedStatement {
  std::string id;
  std::vector<Column> result_columns;
};

struct Response {
  [[nodiscard]] std::string describe_response() const;
  // Whether a condition was false.
  [[nodiscard]] bool is_refutation() const;
  // Whether a list index was out of bounds.
  [[nodiscard]] bool is_index_error() const;

  std::optional<cql::ErrorCode> error_code;
  std::string message;
  std::string write_type;  // Of a WriteTimeout.
  std::vector<Column> columns;
  std::vector<ResultRow> rows;
  std::string paging_state;  // Empty on the last page.
  std::string prepared_id;
};

struct Message {
  cql::Opcode opcode{};
  std::string body;
  uint8_t flags = 0;
};

std::string encode_frame(cql::StreamId stream_id, const Message& message);
Message encode_startup();
Message encode_login(const std::string& role_name, const std::string& password);
Message encode_prepare(const std::string& text);
// `prepared` has an element for each statement, which is null for one that is sent as text.
Message encode_request(const Request& request, const std::vector<const PreparedStatement*>& prepared);

// `prepared_columns` describe rows that come without metadata. Throws Violation if the body is malformed.
Response decode_response(const Message& message, const std::vector<Column>& prepared_columns);

}  // namespace tidemark::simulation::application
