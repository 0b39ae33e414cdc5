#include "cql/session/request_description.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>

#include "cql/protocol/request.h"
#include "cql/query/plan.h"
#include "cql/session/statement_store.h"
#include "cql/syntax/lexer.h"
#include "cql/syntax/text.h"
#include "cql/types/json.h"
#include "cql/types/scalar_text.h"
#include "cql/types/value.h"

namespace tidemark::cql {
namespace {

// Of a longer statement, only the verb and the table are described.
constexpr size_t kMaxTokenizedBytes = size_t{16} << 10;
constexpr size_t kMaxValueBytes = 64;
constexpr size_t kMaxKeyPartBytes = 256;

bool is_constant(const Token& token) {
  if (token.kind != TokenKind::kWord) return token.kind != TokenKind::kQuotedName && token.kind != TokenKind::kSymbol;
  return absl::EqualsIgnoreCase(to_absl(token.text), "true") || absl::EqualsIgnoreCase(to_absl(token.text), "false");
}

std::string format_blob(std::string_view bytes, size_t max_bytes) {
  return "0x" + absl::BytesToHexString(to_absl(bytes.substr(0, max_bytes / 2))) +
         (bytes.size() > max_bytes / 2 ? "..." : "");
}

std::string format_value(const Type& type, const Value& value, size_t max_bytes) {
  if (!value.is_present()) return "null";
  if (is_text_kind(type.kind)) return quote_string(truncate_text(value.bytes, max_bytes));
  if (type.kind == TypeKind::kBlob || value.bytes.size() > 4 * max_bytes || !validate_value(type, value.bytes).ok())
    return format_blob(value.bytes, max_bytes);
  if (type.is_scalar()) return truncate_text(format_scalar(type.kind, value.bytes), max_bytes);
  std::string json;
  append_json(json, type, value, max_bytes);
  return truncate_text(json, max_bytes);
}

}  // namespace

std::string truncate_text(std::string_view text, size_t max_bytes) {
  size_t size_bytes = std::min(text.size(), max_bytes);
  while (size_bytes > 0 && size_bytes < text.size() && (text[size_bytes] & 0xC0) == 0x80) --size_bytes;
  const std::string_view prefix = text.substr(0, size_bytes);
  return (is_valid_utf8(prefix) ? std::string(prefix) : absl::CHexEscape(to_absl(prefix))) +
         (size_bytes < text.size() ? "..." : "");
}

std::string redact_statement(std::string_view statement) {
  const std::vector<Token> tokens = statement.size() <= kMaxTokenizedBytes
                                        ? tokenize_statement(statement).value_or(std::vector<Token>())
                                        : std::vector<Token>();
  if (tokens.empty()) {
    const std::optional<QualifiedName> table = find_table_name(statement);
    return truncate_text(fmt::format("{} ... {}", find_first_word(statement), table ? table->name : ""));
  }
  std::string text;
  const char* previous_end = tokens.front().text.data();
  for (const Token& token : tokens) {
    if (token.kind == TokenKind::kEnd || text.size() > kMaxDescriptionBytes) break;
    if (std::exchange(previous_end, token.text.data() + token.text.size()) != token.text.data()) text += ' ';
    text += is_constant(token) ? "?" : token.text;
  }
  return truncate_text(text);
}

std::string format_partition_key(const TableSchema& table, std::string_view partition_key) {
  std::string text;
  ByteReader reader(partition_key);
  for (size_t index = 0; index < table.partition_key_count; ++index) {
    std::string_view bytes = partition_key;
    if (table.partition_key_count > 1) {
      bytes = reader.read_bytes(read_big_endian<uint16_t>(reader));
      reader.read_fixed<uint8_t>();
      if (!reader.is_ok()) return format_blob(partition_key, kMaxKeyPartBytes);
    }
    const Column& column = table.columns[index];
    text += fmt::format("{}{} = {}", index > 0 ? " AND " : "", quote_identifier(column.name),
                        format_value(*column.type, {bytes}, kMaxKeyPartBytes));
  }
  return truncate_text(text);
}

std::string format_bound_values(const StatementPlan& plan, absl::Span<const Value> values) {
  std::string text;
  for (size_t index = 0; index < values.size() && text.size() <= kMaxDescriptionBytes; ++index) {
    const ColumnSpecification& column = plan.bind_columns[index];
    text += fmt::format("{}{} = {}", index > 0 ? ", " : "", column.name,
                        format_value(*column.type, values[index], kMaxValueBytes));
  }
  return truncate_text(text);
}

std::string find_statement_text(const ClientRequest& request) {
  // One byte more than redact_statement tokenizes.
  const auto copy_text = [](std::string_view text) { return std::string(text.substr(0, kMaxTokenizedBytes + 1)); };
  std::optional<PreparedId> id = request.prepared_id;
  if (request.opcode == Opcode::kPrepare) return "";  // It does not retain its body.
  if (request.opcode == Opcode::kQuery) return copy_text(peek_query_text(request.get_body()));
  if (request.opcode == Opcode::kBatch) {
    const auto [is_prepared, entry] = peek_first_entry(request.get_body());
    if (!is_prepared) return copy_text(peek_query_text(entry));
    id = decode_prepared_id(peek_prepared_id(entry));
  }
  const std::shared_ptr<const StatementSource> source = id ? find_statement_source(*request.client, *id) : nullptr;
  return source != nullptr ? copy_text(source->text) : "";
}

}  // namespace tidemark::cql
