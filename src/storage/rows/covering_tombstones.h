#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <string>
#include <vector>

#include "model/partition_tombstones.h"
#include "storage/rows/fragment_key.h"
#include "storage/rows/record_source.h"

namespace tidemark::storage {

// Finds the tombstones over the rows of one partition at a time, in its tombstone record and that record's fragments.
class CoveringTombstones {
 public:
  explicit CoveringTombstones(RecordSource& source) : source_(source) {}

  // Selects a partition. Copies its tombstone `record`, which may be empty. Returns DataLoss if that is malformed.
  absl::Status load_record(std::string_view partition_prefix, std::string_view record);

  // Covers the static row and all rows.
  [[nodiscard]] const Version& get_partition_version() const { return inline_tombstones_.get_partition_version(); }

  // Returns the highest tombstone over the row. Reads fragments with scan_records only, and several at once if the keys
  // of the calls ascend or descend.
  absl::StatusOr<Version> find_covering_version(std::string_view clustering_key) {
    const Version version = inline_tombstones_.find_covering_version(clustering_key);
    return fragment_keys_ ? search_fragments(*fragment_keys_, clustering_key, version) : version;
  }

 private:
  struct Fragment {
    ClusteringRange range;
    Version version;
  };

  absl::StatusOr<Version> search_fragments(const FragmentKeys& keys, std::string_view clustering_key,
                                           const Version& inline_version);
  absl::Status load_window(const FragmentKeys& keys, std::string_view clustering_key);
  // Returns whether it has appended `max_count` fragments, so that more may exist.
  absl::StatusOr<bool> append_fragments(const KeyRange& keys, ScanDirection direction, size_t max_count);

  RecordSource& source_;
  PartitionTombstones inline_tombstones_;
  std::optional<FragmentKeys> fragment_keys_;  // Present if the record is split.
  std::optional<ClusteringRange> window_;
  std::vector<Fragment> fragments_;  // All that overlap `window_`, ascending.
};

// Returns the highest partition or range tombstone over the row or static row at `key`.
absl::StatusOr<Version> read_covering_version(RecordSource& source, std::string_view key);

}  // namespace tidemark::storage
