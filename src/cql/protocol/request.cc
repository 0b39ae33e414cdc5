#include "cql/protocol/request.h"

#include "base/ids.h"
#include "base/status_macros.h"
#include "cql/error.h"

namespace tidemark::cql {
namespace {

constexpr uint8_t kValuesFlag = 0x01;
constexpr uint8_t kSkipMetadataFlag = 0x02;
constexpr uint8_t kPageSizeFlag = 0x04;
constexpr uint8_t kPagingStateFlag = 0x08;
constexpr uint8_t kSerialConsistencyFlag = 0x10;
constexpr uint8_t kTimestampFlag = 0x20;
constexpr uint8_t kValueNamesFlag = 0x40;

uint16_t read_short(ByteReader& reader) { return read_big_endian<uint16_t>(reader); }

std::string_view read_string(ByteReader& reader) { return reader.read_bytes(read_short(reader)); }

std::string_view read_long_string(ByteReader& reader) { return reader.read_bytes(read_big_endian<uint32_t>(reader)); }

// Unlike [bytes], a [value] has no other negative length than those of null and unset.
Value read_bound_value(ByteReader& reader) {
  ByteReader length_reader = reader;
  if (read_big_endian<int32_t>(length_reader) < -2) reader.set_failed();
  return read_value(reader);
}

absl::Status check_complete(const ByteReader& reader, const char* message_name) {
  if (reader.is_ok()) [[likely]] {
    return absl::OkStatus();
  }
  return make_error(
      ErrorCode::kProtocolError,
      fmt::format("Malformed {} message: a field has an invalid length or extends past the end of the frame",
                  message_name));
}

absl::Status check_consistency(Consistency consistency) {
  if (consistency <= Consistency::kLocalOne) return absl::OkStatus();
  return make_error(ErrorCode::kProtocolError,
                    fmt::format("Unknown consistency level {}", static_cast<uint16_t>(consistency)));
}

void skip_serial_consistency_and_timestamp(ByteReader& reader, uint8_t flags) {
  if ((flags & kSerialConsistencyFlag) != 0) read_short(reader);
  if ((flags & kTimestampFlag) != 0) reader.read_fixed<int64_t>();
}

void skip_batch_entries(ByteReader& reader) {
  reader.read_fixed<BatchKind>();
  for (size_t count = read_short(reader); count > 0 && reader.is_ok(); --count) {
    reader.read_fixed<uint8_t>() == 1 ? read_string(reader) : read_long_string(reader);
    for (size_t value_count = read_short(reader); value_count > 0 && reader.is_ok(); --value_count) read_value(reader);
  }
}

}  // namespace

absl::StatusOr<std::string_view> read_custom_payload(std::string_view body, std::string_view& request_id) {
  ByteReader reader(body);
  for (size_t count = read_short(reader); count > 0 && reader.is_ok(); --count) {
    const std::string_view key = read_string(reader);
    const Value value = read_value(reader);
    if (key == kRequestIdPayloadKey) request_id = value.bytes;
  }
  TIDEMARK_RETURN_IF_ERROR(check_complete(reader, "custom payload"));
  return reader.get_remaining();
}

absl::StatusOr<std::map<std::string_view, std::string_view>> decode_startup(std::string_view body) {
  ByteReader reader(body);
  std::map<std::string_view, std::string_view> options;
  for (size_t count = read_short(reader); count > 0 && reader.is_ok(); --count) {
    const std::string_view key = read_string(reader);
    options[key] = read_string(reader);
  }
  TIDEMARK_RETURN_IF_ERROR(check_complete(reader, "STARTUP"));
  return options;
}

absl::StatusOr<std::vector<std::string_view>> decode_register(std::string_view body) {
  ByteReader reader(body);
  std::vector<std::string_view> event_types;
  for (size_t count = read_short(reader); count > 0 && reader.is_ok(); --count) {
    event_types.push_back(read_string(reader));
  }
  TIDEMARK_RETURN_IF_ERROR(check_complete(reader, "REGISTER"));
  return event_types;
}

absl::StatusOr<std::string_view> decode_prepare(std::string_view body) {
  ByteReader reader(body);
  const std::string_view text = read_long_string(reader);
  TIDEMARK_RETURN_IF_ERROR(check_complete(reader, "PREPARE"));
  return text;
}

absl::StatusOr<BatchMessage> decode_batch(std::string_view body) {
  ByteReader reader(body);
  BatchMessage message;
  message.kind = static_cast<BatchKind>(reader.read_fixed<uint8_t>());
  if (message.kind > BatchKind::kCounter) {
    return make_error(ErrorCode::kProtocolError, fmt::format("Unknown BATCH type {}", to_underlying(message.kind)));
  }
  for (size_t count = read_short(reader); count > 0 && reader.is_ok(); --count) {
    const auto entry_kind = reader.read_fixed<uint8_t>();
    if (entry_kind > 1) {
      return make_error(ErrorCode::kProtocolError, fmt::format("Unknown kind {} of a BATCH entry", entry_kind));
    }
    BatchMessage::Entry& entry = message.entries.emplace_back();
    entry.is_prepared = entry_kind == 1;
    entry.statement = entry.is_prepared ? read_string(reader) : read_long_string(reader);
    entry.first_value_index = message.values.size();
    entry.value_count = read_short(reader);
    for (size_t index = 0; index < entry.value_count && reader.is_ok(); ++index) {
      message.values.push_back(read_bound_value(reader));
    }
  }
  message.consistency = static_cast<Consistency>(read_short(reader));
  const auto flags = reader.read_fixed<uint8_t>();
  skip_serial_consistency_and_timestamp(reader, flags);
  TIDEMARK_RETURN_IF_ERROR(check_complete(reader, "BATCH"));
  TIDEMARK_RETURN_IF_ERROR(check_consistency(message.consistency));
  if ((flags & kValueNamesFlag) != 0) return make_unsupported_error("Binding values by name in a BATCH message");
  return message;
}

absl::Status decode_statement_message(Opcode opcode, std::string_view body, StatementMessage& message) {
  ByteReader reader(body);
  message.statement = opcode == Opcode::kQuery ? read_long_string(reader) : read_string(reader);
  QueryOptions& options = message.options;
  options.consistency = static_cast<Consistency>(read_short(reader));
  const auto flags = reader.read_fixed<uint8_t>();
  if ((flags & kValuesFlag) != 0) {
    for (size_t count = read_short(reader); count > 0 && reader.is_ok(); --count) {
      if ((flags & kValueNamesFlag) != 0) message.value_names.push_back(read_string(reader));
      message.values.push_back(read_bound_value(reader));
    }
  }
  options.values = message.values;
  options.value_names = message.value_names;
  options.skip_metadata = (flags & kSkipMetadataFlag) != 0;
  if ((flags & kPageSizeFlag) != 0) options.page_size = read_big_endian<int32_t>(reader);
  if ((flags & kPagingStateFlag) != 0) options.paging_state = read_value(reader).bytes;
  skip_serial_consistency_and_timestamp(reader, flags);
  TIDEMARK_RETURN_IF_ERROR(check_complete(reader, opcode == Opcode::kQuery ? "QUERY" : "EXECUTE"));
  return check_consistency(options.consistency);
}

std::optional<int64_t> peek_timestamp(Opcode opcode, std::string_view body) {
  ByteReader reader(body);
  if (opcode == Opcode::kBatch) {
    skip_batch_entries(reader);
  } else if (opcode == Opcode::kQuery || opcode == Opcode::kExecute) {
    opcode == Opcode::kQuery ? read_long_string(reader) : read_string(reader);
  } else {
    return std::nullopt;
  }
  read_short(reader);
  const auto flags = reader.read_fixed<uint8_t>();
  if ((flags & (kTimestampFlag | kPagingStateFlag)) != kTimestampFlag || !reader.is_ok() ||
      reader.get_remaining().size() < sizeof(int64_t)) {
    return std::nullopt;
  }
  ByteReader last_field(body.substr(body.size() - sizeof(int64_t)));
  return read_big_endian<int64_t>(last_field);
}

std::string_view peek_prepared_id(std::string_view body) {
  ByteReader reader(body);
  return read_string(reader);
}

std::string_view peek_query_text(std::string_view body) {
  ByteReader reader(body);
  return read_long_string(reader);
}

absl::StatusOr<Credentials> decode_auth_response(std::string_view body) {
  ByteReader reader(body);
  const std::string_view token = read_value(reader).bytes;
  TIDEMARK_RETURN_IF_ERROR(check_complete(reader, "AUTH_RESPONSE"));
  const size_t first_separator = token.find('\0');
  const size_t second_separator = token.find('\0', first_separator + 1);
  if (second_separator == std::string_view::npos) {
    return make_error(ErrorCode::kBadCredentials, "The authentication token is not in SASL PLAIN format");
  }
  return Credentials{std::string(token.substr(first_separator + 1, second_separator - first_separator - 1)),
                     std::string(token.substr(second_separator + 1))};
}

}  // namespace tidemark::cql
