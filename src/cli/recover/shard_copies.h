#pragma once

#include <array>
#include <vector>

#include "cli/recover/cluster_survey.h"
#include "replication/recovery.pb.h"

namespace tidemark::cli {

// Replicas that can get a quorum by themselves change their states within this time.
inline constexpr Duration kSettlingDelay = std::chrono::seconds(2);

// What the nodes of ClusterSurvey::list_running_nodes hold.
struct ShardCopies {
  std::array<std::vector<replication::proto::CopyReport>, kShardCount> by_shard;
  std::vector<uint32_t> lost_data_node_ids;  // They have data in lost/.
  bool has_clock = false;                    // One of the nodes can assign versions.
};

absl::StatusOr<ShardCopies> fetch_shard_copies(const ClusterSurvey& survey);

}  // namespace tidemark::cli
