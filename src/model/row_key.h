#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tidemark {

// A row is identified by its partition key, which is the serialized key that drivers hash, and its clustering key.
// Clustering keys are opaque strings that sort bytewise; a table without clustering columns uses the empty string.
inline constexpr size_t kMaxPartitionKeyBytes = 65535;
inline constexpr size_t kMaxClusteringKeyBytes = size_t{256} * 1024;

// The records of a partition, in their stored order. The values are part of the storage format.
enum class RecordKind : uint8_t {
  kPartitionTombstones = 0,  // See model/partition_tombstones.h.
  kStaticRow = 1,
  kRow = 2,
};

// The clustering keys in [start, end). The default value holds every key.
struct ClusteringRange {
  std::string start;
  std::string end;  // Empty: no upper bound.

  bool operator==(const ClusteringRange&) const = default;
};

// A bound that includes or excludes all keys that start with `prefix`. The default value does not restrict.
struct ClusteringBound {
  std::string_view prefix;
  bool is_inclusive = true;
};

// Returns the keys between `lower` and `upper`, in byte order. The result may be empty.
ClusteringRange make_clustering_range(ClusteringBound lower, ClusteringBound upper);

// Returns the range that holds only `clustering_key`. The store serves it by point lookups, without an iterator.
ClusteringRange make_row_range(std::string_view clustering_key);

inline bool is_empty_range(const ClusteringRange& range) { return !range.end.empty() && range.start >= range.end; }

inline bool is_row_range(const ClusteringRange& range) {
  return range.end.size() == range.start.size() + 1 && range.end.back() == '\0' && range.end.starts_with(range.start);
}

// Returns the lowest string above all strings that start with `prefix`, or an empty string if there is none.
std::string get_prefix_end(std::string_view prefix);

}  // namespace tidemark
