#pragma once

#include <compare>
#include <cstdint>
#include <string>

#include "base/bytes.h"
#include "base/ids.h"

namespace tidemark {

// Orders the writes to one cell, lexicographically by its members. The zero version precedes every write and means
// "none". System stores assign their own meaning to the members, such as (revision, ballot round, proposer).
struct Version {
  ClockMicros clock_micros = 0;
  uint32_t logical_counter = 0;
  uint64_t writer_id = 0;  // Identifies the node, its boot and the thread.

  auto operator<=>(const Version&) const = default;
};

inline constexpr size_t kVersionBytes = 20;

// Returns the highest version below `version`, or the zero version for the zero version.
constexpr Version get_previous_version(Version version) {
  if (version == Version{}) return version;
  if (version.writer_id-- == 0 && version.logical_counter-- == 0) --version.clock_micros;
  return version;
}

// Writes kVersionBytes bytes at `output`.
inline void store_version(char* output, const Version& version) {
  std::memcpy(output, &version.clock_micros, 8);
  std::memcpy(output + 8, &version.logical_counter, 4);
  std::memcpy(output + 12, &version.writer_id, 8);
}

inline void append_version(std::string& output, const Version& version) {
  char bytes[kVersionBytes];
  store_version(bytes, version);
  output.append(bytes, kVersionBytes);
}

inline Version read_version(ByteReader& reader) {
  Version version;
  const std::string_view bytes = reader.read_bytes(kVersionBytes);
  if (bytes.empty()) return version;
  std::memcpy(&version.clock_micros, bytes.data(), 8);
  std::memcpy(&version.logical_counter, bytes.data() + 8, 4);
  std::memcpy(&version.writer_id, bytes.data() + 12, 8);
  return version;
}

}  // namespace tidemark
