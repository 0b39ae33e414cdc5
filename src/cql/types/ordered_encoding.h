#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "cql/types/type.h"

// The stored form of clustering values, set elements and map keys (docs/formats/keys.md). Encodings compare bytewise
// as Cassandra compares the values, equal values have equal encodings, and no encoding is a prefix of another.
namespace tidemark::cql {

// `bytes` is a valid value. `is_descending` reverses the order.
void append_ordered(std::string& output, const Type& type, std::string_view bytes, bool is_descending = false);
std::string encode_ordered(const Type& type, std::string_view bytes);

// Returns the first `max_bytes` of encode_ordered. Converts only as many digits of decimals as that needs.
std::string encode_ordered_prefix(const Type& type, std::string_view bytes, size_t max_bytes);

// Equal values have equal hashes within one process. Converts no decimal to digits.
size_t compute_value_hash(const Type& type, std::string_view bytes);

// Returns the encoding of a composite value, given those of its components. Empty stands for null; the last is not.
std::string join_ordered(const std::vector<std::string>& components);

// Appends the scale of each decimal in `bytes`, which the ordered encoding omits so that 1.50 equals 1.5.
void append_decimal_scales(std::string& output, const Type& type, std::string_view bytes);

// Removes one encoding from the start of `input` and returns the value, in the canonical form among those equal to it.
// Unless `scales` is null, decimals consume the output of append_decimal_scales from it and regain their scales.
// Returns nullopt if `input` is malformed or has unknown user type fields. The encoding omits trailing null fields,
// which are restored until they exceed `max_bytes`; the caller refuses a result above that size.
std::optional<std::string> decode_ordered(std::string_view& input, const Type& type, bool is_descending = false,
                                          ByteReader* scales = nullptr, size_t max_bytes = SIZE_MAX);

// Removes the sized decimal scales from the start of a cell's `value` and returns them.
inline std::string_view take_scales(std::string_view& value) {
  ByteReader reader(value);
  const std::string_view scales = reader.read_sized();
  value = reader.get_remaining();
  return scales;
}

// Returns a negative number, zero or a positive number.
int compare_values(const Type& type, std::string_view left, std::string_view right);

}  // namespace tidemark::cql
