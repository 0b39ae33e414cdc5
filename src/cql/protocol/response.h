#pragma once

#include <absl/status/status.h>
#include <absl/types/span.h>

#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.h"
#include "cql/query/statement.h"

// Encoders of response bodies.
namespace tidemark::cql {

// Appends a [string list].
void append_string_list(std::string& output, absl::Span<const std::string> strings);

// Appends `text` as a [string] that drivers can decode: invalid UTF-8 is replaced and a long text is truncated.
void append_message_text(std::string& output, std::string_view text);

std::string encode_error(const absl::Status& error);
std::string encode_supported();

std::string encode_void_result();
std::string encode_set_keyspace_result(std::string_view keyspace_name);
std::string encode_schema_change_result(const catalog::SchemaEvent& event);

// `statement` is null for a statement other than DML, which has no bind markers.
std::string encode_prepared_result(std::string_view prepared_id, const Statement* statement);

// Each row has one value per column. An empty `paging_state` marks the last page.
std::string encode_rows_result(absl::Span<const ColumnSpecification> columns,
                               absl::Span<const std::vector<std::string>> rows, std::string_view paging_state = {});

std::string encode_schema_event(const catalog::SchemaEvent& event);

// Encodes a STATUS_CHANGE or TOPOLOGY_CHANGE event. `address` has 4 or 16 bytes.
std::string encode_node_event(std::string_view event_type, std::string_view change, std::string_view address,
                              uint16_t port);

}  // namespace tidemark::cql
