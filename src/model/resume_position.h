#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "model/row_key.h"

namespace tidemark {

// The record after which a read continues. A reader that uses only part of a result builds one from its last row.
struct ResumePosition {
  uint64_t partition_row_count = 0;  // The rows that the partition has yielded so far.
  std::string_view partition_key;
  RecordKind kind = RecordKind::kRow;
  std::string_view clustering_key;
};

inline std::string encode_resume_position(const ResumePosition& position) {
  std::string bytes;
  append_varint(bytes, position.partition_row_count);
  append_sized(bytes, position.partition_key);
  append_fixed(bytes, position.kind);
  return bytes.append(position.clustering_key);
}

// Returns nullopt if `bytes` is malformed. The views point into `bytes`.
inline std::optional<ResumePosition> decode_resume_position(std::string_view bytes) {
  ByteReader reader(bytes);
  const ResumePosition position{reader.read_varint(), reader.read_sized(), reader.read_fixed<RecordKind>(),
                                reader.read_remaining()};
  const bool is_valid = reader.is_ok() && position.partition_key.size() <= kMaxPartitionKeyBytes &&
                        (position.kind == RecordKind::kRow ||
                         (position.clustering_key.empty() && (position.kind == RecordKind::kStaticRow ||
                                                              position.kind == RecordKind::kPartitionTombstones)));
  return is_valid ? std::optional(position) : std::nullopt;
}

}  // namespace tidemark
