#include "cql/protocol/response.h"

#include <google/protobuf/stubs/common.h>

#include <array>

#include "cql/error.h"
#include "cql/protocol/frame.h"

namespace tidemark::cql {
namespace {

constexpr size_t kMaxMessageTextBytes = 4096;

enum class ResultKind : int32_t { kVoid = 1, kRows = 2, kSetKeyspace = 3, kPrepared = 4, kSchemaChange = 5 };

std::string begin_result(ResultKind kind) { return encode_number(to_underlying(kind)); }

void append_schema_change(std::string& output, const catalog::SchemaEvent& event) {
  static constexpr std::array kChangeNames = {"CREATED", "UPDATED", "DROPPED"};
  static constexpr std::array kTargetNames = {"KEYSPACE", "TABLE", "TYPE"};
  append_short_bytes(output, kChangeNames.at(to_underlying(event.change)));
  append_short_bytes(output, kTargetNames.at(to_underlying(event.target)));
  append_short_bytes(output, event.keyspace_name);
  if (event.target != catalog::SchemaEvent::Target::kKeyspace) append_short_bytes(output, event.object_name);
}

}  // namespace

void append_string_list(std::string& output, absl::Span<const std::string> strings) {
  append_big_endian(output, static_cast<uint16_t>(strings.size()));
  for (const std::string& text : strings) append_message_text(output, text);
}

void append_message_text(std::string& output, std::string_view text) {
  std::string truncated(text.substr(0, kMaxMessageTextBytes));
  google::protobuf::internal::UTF8CoerceToStructurallyValid(truncated, truncated.data(), '?');
  append_short_bytes(output, truncated);
}

std::string encode_error(const absl::Status& error) {
  std::string body = encode_number(to_underlying(get_error_code(error)));
  append_message_text(body, {error.message().data(), error.message().size()});
  return body + get_error_details(error);
}

std::string encode_supported() {
  std::string body = encode_number<uint16_t>(3);
  append_short_bytes(body, "CQL_VERSION");
  append_string_list(body, {std::string(kCqlVersion)});
  append_short_bytes(body, "COMPRESSION");
  append_string_list(body, {"lz4"});
  append_short_bytes(body, "PROTOCOL_VERSIONS");
  append_string_list(body, {"4/v4"});
  return body;
}

std::string encode_void_result() { return begin_result(ResultKind::kVoid); }

std::string encode_set_keyspace_result(std::string_view keyspace_name) {
  std::string body = begin_result(ResultKind::kSetKeyspace);
  append_short_bytes(body, keyspace_name);
  return body;
}

std::string encode_schema_change_result(const catalog::SchemaEvent& event) {
  std::string body = begin_result(ResultKind::kSchemaChange);
  append_schema_change(body, event);
  return body;
}

std::string encode_prepared_result(std::string_view prepared_id, const Statement* statement) {
  std::string body = begin_result(ResultKind::kPrepared);
  append_short_bytes(body, prepared_id);
  if (statement != nullptr) {
    statement->append_prepared_metadata(body);
  } else {
    body.append(3 * sizeof(int32_t), '\0');  // No flags, bind markers or partition key indexes.
    append_rows_metadata(body, {}, {}, /*skip_columns=*/true);
  }
  return body;
}

std::string encode_rows_result(absl::Span<const ColumnSpecification> columns,
                               absl::Span<const std::vector<std::string>> rows, std::string_view paging_state) {
  std::string body = begin_result(ResultKind::kRows);
  append_rows_metadata(body, columns, paging_state, /*skip_columns=*/false);
  append_big_endian(body, static_cast<int32_t>(rows.size()));
  for (const std::vector<std::string>& row : rows) {
    for (const std::string& value : row) append_value(body, {value});
  }
  return body;
}

std::string encode_schema_event(const catalog::SchemaEvent& event) {
  std::string body;
  append_short_bytes(body, "SCHEMA_CHANGE");
  append_schema_change(body, event);
  return body;
}

std::string encode_node_event(std::string_view event_type, std::string_view change, std::string_view address,
                              uint16_t port) {
  std::string body;
  append_short_bytes(body, event_type);
  append_short_bytes(body, change);
  body.push_back(static_cast<char>(address.size()));
  body.append(address);
  append_big_endian<int32_t>(body, port);
  return body;
}

}  // namespace tidemark::cql
