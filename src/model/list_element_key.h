// The keys of list elements (docs/formats/records.md).
#pragma once

#include <algorithm>
#include <string>
#include <string_view>

#include "model/big_endian.h"
#include "model/version.h"

namespace tidemark {

// Returns the key that an assignment of the list gave to the element, or an empty view for an added element.
inline std::string_view get_assigned_element_key(std::string_view element_key) {
  constexpr std::string_view kPrefix("\1\0\0\0\0\0\0\0\0", 1 + sizeof(ClockMicros));
  constexpr size_t kKeyBytes = kPrefix.size() + 3 * sizeof(uint32_t);
  // An import derives the keys of other elements from an assigned key, with longer suffixes.
  const bool is_updated = element_key.size() == kKeyBytes + 1 && element_key.ends_with('\1');
  const bool is_assigned = (element_key.size() == kKeyBytes || is_updated) && element_key.starts_with(kPrefix);
  return element_key.substr(0, is_assigned ? kKeyBytes : 0);
}

inline bool is_assigned_element_key(std::string_view element_key) {
  return !element_key.empty() && get_assigned_element_key(element_key) == element_key;
}

// Returns the key to which an update by index moves the element at `assigned_key`. No other key lies between the two.
inline std::string make_updated_element_key(std::string_view assigned_key) { return std::string(assigned_key) + '\1'; }

// The key of an appended or prepended element derives from its version.
inline bool is_added_at(std::string_view element_key, const Version& version) {
  if (element_key.empty()) return false;
  std::string prefix(1, element_key.front());
  append_big_endian(prefix, prefix.front() == 0 ? ~version.clock_micros : version.clock_micros);
  return element_key.starts_with(prefix);
}

// Returns the version of the request that has added the list element with `element_key`, which is zero if it assigned.
inline Version decode_addition_version(std::string_view element_key) {
  ByteReader reader(element_key.substr(std::min<size_t>(1, element_key.size())));
  const uint64_t mask = element_key.starts_with('\0') ? UINT64_MAX : 0;
  const Version version{read_big_endian<uint64_t>(reader) ^ mask,
                        static_cast<uint32_t>(read_big_endian<uint32_t>(reader) ^ mask),
                        read_big_endian<uint64_t>(reader) ^ mask};
  return reader.is_ok() && version.clock_micros != 0 ? version : Version{};
}

// Whether the value with `version` at `element_key` is from an update by index. A long key of a map can look like that.
inline bool is_updated_by_index(std::string_view element_key, const Version& version) {
  if (const std::string_view assigned_key = get_assigned_element_key(element_key); !assigned_key.empty())
    return assigned_key != element_key;
  const ClockMicros addition_micros = decode_addition_version(element_key).clock_micros;
  return addition_micros != 0 && addition_micros < version.clock_micros && element_key.front() >> 1 == 0;
}

inline bool is_prepended_after(std::string_view element_key, const Version& version) {
  std::string bound(1, '\0');
  append_big_endian(bound, ~version.clock_micros);
  append_big_endian(bound, ~version.logical_counter);
  append_big_endian(bound, ~version.writer_id);
  return element_key < bound;
}

}  // namespace tidemark
