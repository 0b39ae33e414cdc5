// Opens the copies of a stopped node without peers, on a scratch copy of its data directory.
#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <memory>
#include <string>
#include <vector>

#include "cluster/cluster_record.h"
#include "server/recovery/copy_access.h"

namespace tidemark::server {

// In the directory alone, an erased end of the log looks like an earlier crash.
enum class LogEnd : uint8_t {
  kComplete,    // The node stopped cleanly, or its boot record names no later position.
  kTruncated,   // A boot record names a position that the log lacks, or lacked at an earlier start.
  kUnverified,  // The node crashed, and this machine has no boot record of that process.
};

// The methods block.
class OfflineNode {
 public:
  using RecordFetcher = absl::FunctionRef<absl::StatusOr<cluster::ClusterRecord>()>;

  // Copies `data_directory` to the new `scratch_directory`, replays its log there, and applies every logged entry.
  // Changes no byte of `data_directory`. Returns FailedPrecondition if its node runs, or if its parts do not match.
  // Calls `fetch_record` if the stored cluster record is unreadable, and no checkpoint names the node's region.
  static absl::StatusOr<std::unique_ptr<OfflineNode>> open_node(const std::string& data_directory,
                                                                const std::string& scratch_directory,
                                                                RecordFetcher fetch_record);

  // Does not remove the scratch directory.
  virtual ~OfflineNode() = default;

  // If the stored one is unreadable, it may have only the cluster id.
  [[nodiscard]] virtual const cluster::ClusterRecord& get_record() const = 0;
  // The complete copies, as they were after the replay.
  [[nodiscard]] virtual const std::vector<replication::proto::CopyReport>& get_copies() const = 0;
  // The other shards that its cluster record assigns to it.
  [[nodiscard]] virtual const std::vector<uint32_t>& get_incomplete_shard_ids() const = 0;
  [[nodiscard]] virtual LogEnd get_log_end() const = 0;
  virtual CopyAccess get_access() = 0;

  // Reads the whole copy, and makes what remains of its damaged ranges readable. Returns whether it had any.
  virtual absl::StatusOr<bool> accept_damage(ShardId shard_id) = 0;
};

}  // namespace tidemark::server
