#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "model/big_endian.h"

// The big-endian notation of CQL values.
namespace tidemark::cql {

// A bound or stored value that refers to its bytes.
struct Value {
  enum class State : uint8_t { kPresent, kNull, kUnset };

  std::string_view bytes;
  State state = State::kPresent;

  static constexpr Value make_null() { return {{}, State::kNull}; }
  static constexpr Value make_unset() { return {{}, State::kUnset}; }
  [[nodiscard]] bool is_present() const { return state == State::kPresent; }
  [[nodiscard]] bool is_null() const { return state == State::kNull; }
  [[nodiscard]] bool is_unset() const { return state == State::kUnset; }
};

// Returns the value of type tinyint, smallint, int, bigint, float or double.
template <typename Number>
std::string encode_number(Number value) {
  std::string output;
  append_big_endian(output, value);
  return output;
}

// Decodes the first bytes of `bytes`; returns zero if there are too few.
template <typename Number>
Number decode_number(std::string_view bytes) {
  ByteReader reader(bytes);
  return read_big_endian<Number>(reader);
}

// Appends the protocol's [string]. `text` has at most 65,535 bytes.
inline void append_short_bytes(std::string& output, std::string_view text) {
  append_big_endian(output, static_cast<uint16_t>(text.size()));
  output.append(text);
}

// Appends the protocol's [value].
inline void append_value(std::string& output, const Value& value) {
  const int32_t absent_size = value.is_null() ? -1 : -2;
  append_big_endian(output, value.is_present() ? static_cast<int32_t>(value.bytes.size()) : absent_size);
  output.append(value.bytes);
}

// Reads the protocol's [value].
inline Value read_value(ByteReader& reader) {
  const auto size_bytes = read_big_endian<int32_t>(reader);
  if (size_bytes >= 0) return {reader.read_bytes(static_cast<size_t>(size_bytes))};
  return size_bytes == -2 ? Value::make_unset() : Value::make_null();
}

// Returns a list or set of `elements`, in their order.
template <typename Range>
std::string encode_collection(const Range& elements) {
  std::string output = encode_number(static_cast<int32_t>(elements.size()));
  for (const auto& element : elements) append_value(output, {element});
  return output;
}

// Returns a map of `entries`, in their order.
template <typename Range>
std::string encode_map(const Range& entries) {
  std::string output = encode_number(static_cast<int32_t>(entries.size()));
  for (const auto& [key, value] : entries) {
    append_value(output, {key});
    append_value(output, {value});
  }
  return output;
}

}  // namespace tidemark::cql
