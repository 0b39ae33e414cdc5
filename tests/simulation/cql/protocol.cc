#include "simulation/cql/protocol.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include "cql/protocol/request.h"
#include "cql/types/wire.h"
#include "simulation/simulator.h"

namespace tidemark::simulation::application {
namespace {

using cql::append_short_bytes;
using cql::append_value;
using cql::encode_number;
using cql::ErrorCode;
using cql::Opcode;

constexpr uint8_t kValuesFlag = 0x01;
constexpr uint8_t kSkipMetadataFlag = 0x02;
constexpr uint8_t kPageSizeFlag = 0x04;
constexpr uint8_t kPagingStateFlag = 0x08;
constexpr uint8_t kTimestampFlag = 0x20;

constexpr int32_t kGlobalTableFlag = 0x01;
constexpr int32_t kMorePagesFlag = 0x02;
constexpr int32_t kNoMetadataFlag = 0x04;

constexpr int32_t kRowsResult = 2;
constexpr int32_t kPreparedResult = 4;
constexpr uint16_t kListType = 0x20;

const std::map<Consistency, std::string> kConsistencyNames{{Consistency::kQuorum, "QUORUM"},
                                                           {Consistency::kLocalQuorum, "LOCAL_QUORUM"},
                                                           {Consistency::kSerial, "SERIAL"},
                                                           {Consistency::kLocalOne, "LOCAL_ONE"}};
const std::map<ErrorCode, std::string> kErrorNames{
    {ErrorCode::kUnavailable, "Unavailable"},   {ErrorCode::kOverloaded, "Overloaded"},
    {ErrorCode::kWriteTimeout, "WriteTimeout"}, {ErrorCode::kReadTimeout, "ReadTimeout"},
    {ErrorCode::kUnauthorized, "Unauthorized"}, {ErrorCode::kInvalid, "Invalid"},
    {ErrorCode::kUnprepared, "Unprepared"}};

template <typename Number>
Number read_number(ByteReader& reader) {
  return cql::decode_number<Number>(reader.read_bytes(sizeof(Number)));
}

std::string read_string(ByteReader& reader) { return std::string(reader.read_bytes(read_number<uint16_t>(reader))); }

void append_arguments(std::string& body, const Statement& statement) {
  body += encode_number(static_cast<uint16_t>(statement.arguments.size()));
  for (const auto& argument : statement.arguments) {
    if (const int* number = std::get_if<int>(&argument)) {
      append_value(body, {encode_number(*number)});
      continue;
    }
    if (const int64_t* amount = std::get_if<int64_t>(&argument)) {
      append_value(body, {encode_number(*amount)});
      continue;
    }
    std::vector<std::string> elements;
    for (const int64_t element : std::get<Value>(argument))
      elements.push_back(encode_number(static_cast<int>(element)));
    append_value(body, {cql::encode_collection(elements)});
  }
}

void append_statement(std::string& body, const Statement& statement, const PreparedStatement* prepared) {
  if (prepared != nullptr) return append_short_bytes(body, prepared->id);
  append_value(body, {statement.format_with_literals()});
}

std::vector<Column> read_columns(ByteReader& reader, int32_t flags, int32_t column_count) {
  std::vector<Column> columns;
  for (int32_t index = 0; index < column_count && reader.is_ok(); ++index) {
    if (index == 0 || (flags & kGlobalTableFlag) == 0) {
      read_string(reader);
      read_string(reader);
    }
    columns.push_back({read_string(reader), read_number<uint16_t>(reader) == kListType});
    if (columns.back().is_list) read_number<uint16_t>(reader);
  }
  return columns;
}

void read_metadata(ByteReader& reader, const std::vector<Column>& prepared_columns, Response& response) {
  const auto flags = read_number<int32_t>(reader);
  const auto column_count = read_number<int32_t>(reader);
  if ((flags & kMorePagesFlag) != 0) response.paging_state = cql::read_value(reader).bytes;
  response.columns = (flags & kNoMetadataFlag) != 0 ? prepared_columns : read_columns(reader, flags, column_count);
  if (std::ssize(response.columns) != column_count) reader.set_failed();
}

Value decode_value(std::string_view bytes, bool is_list) {
  if (bytes.empty()) return {};
  if (bytes.size() == 1) return {bytes[0]};
  if (!is_list) return {bytes.size() == 8 ? cql::decode_number<int64_t>(bytes) : cql::decode_number<int32_t>(bytes)};
  ByteReader reader(bytes);
  Value elements(read_number<int32_t>(reader));
  for (int64_t& element : elements) element = cql::decode_number<int32_t>(cql::read_value(reader).bytes);
  return elements;
}

void read_result(ByteReader& reader, const std::vector<Column>& prepared_columns, Response& response) {
  const auto kind = read_number<int32_t>(reader);
  if (kind == kPreparedResult) {
    response.prepared_id = read_string(reader);
    const auto flags = read_number<int32_t>(reader);
    const auto marker_count = read_number<int32_t>(reader);
    reader.read_bytes(sizeof(uint16_t) * read_number<int32_t>(reader));  // The indexes of the partition key.
    read_columns(reader, flags, marker_count);
    read_metadata(reader, {}, response);
  }
  if (kind != kRowsResult) return;
  read_metadata(reader, prepared_columns, response);
  response.rows.resize(read_number<int32_t>(reader));
  for (ResultRow& row : response.rows) {
    for (const Column& column : response.columns)
      row[column.name] = decode_value(cql::read_value(reader).bytes, column.is_list);
  }
  if (!reader.is_at_end()) reader.set_failed();
}

}  // namespace

std::string Statement::format_with_literals() const {
  std::string result;
  auto argument = arguments.begin();
  for (const char character : text) {
    if (character == '?') {
      result += std::visit([](const auto& value) { return fmt::format("{}", value); }, *argument++);
    } else {
      result += character;
    }
  }
  return result;
}

std::string Request::describe_request() const {
  std::vector<std::string> texts;
  for (const Statement& statement : statements)
    texts.emplace_back(absl::StripTrailingAsciiWhitespace(statement.format_with_literals()));
  texts.erase(std::unique(texts.begin(), texts.end()), texts.end());
  if (!request_id.empty()) texts.back() += " with request id " + request_id;
  if (batch_type) {
    return fmt::format("{} BATCH of {}: {}",
                       std::array{"LOGGED", "UNLOGGED", "COUNTER"}.at(static_cast<size_t>(*batch_type)),
                       statements.size(), fmt::join(texts, "; "));
  }
  if (!texts.front().starts_with("SELECT")) return texts.front();
  return fmt::format("{} at {}{}", texts.front(), kConsistencyNames.at(consistency),
                     paging_state.empty() ? "" : ", next page");
}

std::string Response::describe_response() const {
  if (!error_code) return rows.empty() ? "ok" : fmt::format("{}{}", rows, paging_state.empty() ? "" : " and more");
  const auto name = kErrorNames.find(*error_code);
  return fmt::format(
      "{}{} ({})", name != kErrorNames.end() ? name->second : fmt::format("error {:#x}", static_cast<int>(*error_code)),
      write_type.empty() ? "" : " " + write_type, message);
}

bool Response::is_refutation() const {
  return !rows.empty() && rows[0].contains("[applied]") && rows[0].at("[applied]") == Value{0};
}

bool Response::is_index_error() const {
  return error_code == ErrorCode::kInvalid &&
         (message.starts_with("List index") || message.ends_with("a list which is null"));
}

std::string encode_frame(cql::StreamId stream_id, const Message& message) {
  std::string frame{static_cast<char>(cql::kProtocolVersion), static_cast<char>(message.flags)};
  frame += encode_number(stream_id) + static_cast<char>(message.opcode);
  append_value(frame, {message.body});
  return frame;
}

Message encode_startup() {
  std::string body = encode_number<uint16_t>(2);
  for (const char* text : {"CQL_VERSION", "3.0.0", "DRIVER_NAME", "Simulated driver"}) append_short_bytes(body, text);
  return {Opcode::kStartup, body};
}

Message encode_login(const std::string& role_name, const std::string& password) {
  Message message{Opcode::kAuthResponse};
  append_value(message.body, {'\0' + role_name + '\0' + password});
  return message;
}

Message encode_prepare(const std::string& text) {
  Message message{Opcode::kPrepare};
  append_value(message.body, {text});
  return message;
}

Message encode_request(const Request& request, const std::vector<const PreparedStatement*>& prepared) {
  const bool is_execute = !request.batch_type && prepared.front() != nullptr;
  std::string body;
  const uint8_t flags = request.request_id.empty() ? 0 : cql::kCustomPayloadFlag;
  if (flags != 0) {
    body = encode_number<uint16_t>(1);
    append_short_bytes(body, cql::kRequestIdPayloadKey);
    append_value(body, {request.request_id});
  }
  if (request.batch_type) {
    body += static_cast<char>(*request.batch_type) + encode_number(static_cast<uint16_t>(request.statements.size()));
    for (size_t index = 0; index < request.statements.size(); ++index) {
      body += static_cast<char>(prepared[index] != nullptr);
      append_statement(body, request.statements[index], prepared[index]);
      append_arguments(body, prepared[index] != nullptr ? request.statements[index] : Statement{});
    }
  } else {
    append_statement(body, request.statements.front(), prepared.front());
  }
  body += encode_number(static_cast<uint16_t>(request.consistency));
  const bool skips_metadata = is_execute && !prepared.front()->result_columns.empty();
  body += static_cast<char>((is_execute ? kValuesFlag : 0) | (skips_metadata ? kSkipMetadataFlag : 0) |
                            (request.page_size > 0 ? kPageSizeFlag : 0) |
                            (request.paging_state.empty() ? 0 : kPagingStateFlag) |
                            (request.timestamp_micros ? kTimestampFlag : 0));
  if (is_execute) append_arguments(body, request.statements.front());
  if (request.page_size > 0) body += encode_number(request.page_size);
  if (!request.paging_state.empty()) append_value(body, {request.paging_state});
  if (request.timestamp_micros) body += encode_number(*request.timestamp_micros);
  if (request.batch_type) return {Opcode::kBatch, body, flags};
  return {is_execute ? Opcode::kExecute : Opcode::kQuery, body, flags};
}

Response decode_response(const Message& message, const std::vector<Column>& prepared_columns) {
  Response response;
  ByteReader reader(message.body);
  if (message.opcode == Opcode::kResult) read_result(reader, prepared_columns, response);
  if (message.opcode == Opcode::kError) {
    response.error_code = static_cast<ErrorCode>(read_number<int32_t>(reader));
    response.message = read_string(reader);
    if (response.error_code == ErrorCode::kWriteTimeout) {
      reader.read_bytes(sizeof(uint16_t) + 2 * sizeof(int32_t));  // The consistency level and two counts.
      response.write_type = read_string(reader);
    }
  }
  if (!reader.is_ok()) throw Violation("a driver cannot decode the response {:?}", message.body);
  return response;
}

}  // namespace tidemark::simulation::application
