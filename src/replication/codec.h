#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <type_traits>

#include "base/bytes.h"

// Encodes the messages and log records of the request path. A struct lists its fields with TIDEMARK_FIELDS; they are
// encoded in that order without tags. Integers, booleans and enums are varints, a string_view is its size and bytes, an
// array is its elements, and a list is its element count and elements. Optional fields come last, where an older
// release ignores them, and none is present after an absent one.
#define TIDEMARK_FIELDS(...)                          \
  auto tie_fields() { return std::tie(__VA_ARGS__); } \
  auto tie_fields() const { return std::tie(__VA_ARGS__); }

namespace tidemark::replication {

template <typename Element>
using List = absl::InlinedVector<Element, 3>;

// Gathers fields on the stack, because each append to a string costs more than encoding a field.
class FieldWriter {
 public:
  explicit FieldWriter(std::string& output) : output_(output) {}  // NOLINT(cppcoreguidelines-pro-type-member-init)
  FieldWriter(const FieldWriter&) = delete;
  FieldWriter& operator=(const FieldWriter&) = delete;

  // Each takes and returns the end of the gathered bytes, which thus stays in a register.
  char* get_start() { return buffer_.data(); }

  template <typename Value>
  [[gnu::always_inline]] char* write_value(char* end, const Value& value) {
    if constexpr (std::is_integral_v<Value> || std::is_enum_v<Value>) {
      if (end > buffer_.data() + buffer_.size() - kMaxVarintBytes) [[unlikely]]
        end = flush_bytes(end);
      return store_varint(end, static_cast<uint64_t>(value));
    } else if constexpr (std::is_same_v<Value, std::string_view>) {
      end = write_value(end, value.size());
      if (value.size() <= static_cast<size_t>(buffer_.data() + buffer_.size() - end))
        return std::copy(value.begin(), value.end(), end);
      end = flush_bytes(end);
      output_.append(value);
      return end;
    } else if constexpr (requires { value.has_value(); }) {
      return value ? write_value(end, *value) : end;
    } else if constexpr (requires { value.tie_fields(); }) {
      std::apply([&](const auto&... fields) { ((end = write_value(end, fields)), ...); }, value.tie_fields());
      return end;
    } else {
      if constexpr (requires { value.capacity(); }) end = write_value(end, value.size());
      for (const auto& element : value) end = write_value(end, element);
      return end;
    }
  }

  char* flush_bytes(const char* end) {
    output_.append(buffer_.data(), end - buffer_.data());
    return get_start();
  }

 private:
  std::string& output_;
  std::array<char, 512> buffer_;
};

template <typename... Values>
void encode_value(std::string& output, const Values&... values) {
  FieldWriter writer(output);
  char* end = writer.get_start();
  ((end = writer.write_value(end, values)), ...);
  writer.flush_bytes(end);
}

template <typename Value>
void decode_value(ByteReader& reader, Value& value) {
  if constexpr (std::is_integral_v<Value> || std::is_enum_v<Value>) {
    const uint64_t number = reader.read_varint();
    value = static_cast<Value>(number);
    if (static_cast<uint64_t>(value) != number) reader.set_failed();
  } else if constexpr (std::is_same_v<Value, std::string_view>) {
    value = reader.read_sized();
  } else if constexpr (requires { value.has_value(); }) {
    if (!reader.is_at_end()) decode_value(reader, *(value = typename Value::value_type{}));
  } else if constexpr (requires { value.tie_fields(); }) {
    std::apply([&reader](auto&... fields) { (decode_value(reader, fields), ...); }, value.tie_fields());
  } else if constexpr (requires { value.capacity(); }) {
    for (uint64_t count = reader.read_varint(); count > 0 && reader.is_ok(); --count) {
      decode_value(reader, value.emplace_back());
    }
  } else {
    for (auto& element : value) decode_value(reader, element);
  }
}

// Flattened, so that the reader stays in registers.
template <typename Value>
[[gnu::flatten]] bool decode_fields(std::string_view input, Value& value) {
  ByteReader reader(input);
  decode_value(reader, value);
  return reader.is_ok();
}

// Decodes a struct with TIDEMARK_FIELDS or a protobuf message. Views in `value` point into `input`. Bytes after the
// last field are ignored.
template <typename Value>
[[nodiscard]] bool decode_body(std::string_view input, Value& value) {
  if constexpr (requires { value.tie_fields(); }) {
    return decode_fields(input, value);
  } else {
    return value.ParseFromArray(input.data(), static_cast<int>(input.size()));
  }
}

// Appends a struct with TIDEMARK_FIELDS or a protobuf message.
template <typename Value>
void encode_body(std::string& output, const Value& value) {
  if constexpr (requires { value.tie_fields(); }) {
    encode_value(output, value);
  } else {
    value.AppendToString(&output);
  }
}

}  // namespace tidemark::replication
