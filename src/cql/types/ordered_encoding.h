#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "cql/types/type.h"

// The stored form of clustering values, set elements and map keys (docs/formats/keys.md). Encodings compare bytewise
// as Cassandra compares the values, equal values have equal encodings, and no encoding is a prefix of another.
namespace tidemark::cql {

// `bytes` is a valid value. `is_descending` reverses the order.
void append_ordered(std::string& output, const Type& type, std::string_view bytes, bool is_descending = false);
std::string encode_ordered(const Type& type, std::string_view bytes);

// Removes one encoding from the start of `input` and returns the value, in the canonical form among those equal to it.
// Returns nullopt if `input` is malformed or has unknown user type fields.
std::optional<std::string> decode_ordered(std::string_view& input, const Type& type, bool is_descending = false);

// Returns a negative number, zero or a positive number.
int compare_values(const Type& type, std::string_view left, std::string_view right);

}  // namespace tidemark::cql
