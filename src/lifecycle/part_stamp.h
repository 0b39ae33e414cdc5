#pragma once

#include <absl/status/statusor.h>

#include <array>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/log.h"
#include "storage/file_system.h"

namespace tidemark::lifecycle {

// The node and the cluster that a data directory belongs to.
struct DirectoryOwner {
  NodeId node_id{};
  uint64_t cluster_id = 0;
  uint64_t founding_id = 0;  // Zero until the data is known to descend from that founding.
};

// False only if the ids prove that the clusters differ.
inline bool is_same_cluster(const DirectoryOwner& left, const DirectoryOwner& right) {
  return left.cluster_id == right.cluster_id &&
         (left.founding_id == right.founding_id || left.founding_id == 0 || right.founding_id == 0);
}

// Each part of a data directory holds one, as a lower bound on the durable progress of all parts. So a part that is
// restored by itself contradicts the stamps of the others, or they contradict its stamp.
struct PartStamp {
  DirectoryOwner owner;
  uint64_t disk_id = 0;
  DurableMark log_mark;
  LogPosition journal_position = 0;
  uint64_t rows_sequence = 0;
};

inline constexpr const char* kStampFileName = "stamp";

// In the order in which their stamps are written.
inline constexpr std::array<std::string_view, 4> kStampedPartNames{"rows", "journal", "log", "state"};

std::string encode_stamp(const PartStamp& stamp);

// Returns NotFound if the directory `part_path` has no stamp, and DataLoss if it is damaged.
absl::StatusOr<PartStamp> read_stamp(storage::FileSystem& file_system, const std::string& part_path);

}  // namespace tidemark::lifecycle
