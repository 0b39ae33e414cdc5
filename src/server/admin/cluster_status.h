#pragma once

#include <absl/status/statusor.h>

#include <vector>

#include "cluster/cluster_record.h"
#include "server/admin/admin.pb.h"

namespace tidemark::server {

// The values of NodeStatus.state.
inline constexpr const char* kServingState = "serving";
inline constexpr const char* kUnreadyState = "unready";
inline constexpr const char* kIsolatedState = "isolated";  // Most other running members get no gossip reply from it.
inline constexpr const char* kDownState = "down";          // Its admin endpoint does not answer.

// `reports` is in the order of record.members(). The replicas of an isolated node do not count as voting.
ClusterStatus summarize_cluster(const cluster::ClusterRecord& record, NodeId reporting_node_id,
                                const std::vector<absl::StatusOr<NodeReport>>& reports);

// Says whether the newest format of any node can be activated while `down_node_ids` may be down.
UpgradeStatus summarize_upgrade(const ClusterStatus& status, const std::vector<uint32_t>& down_node_ids);

}  // namespace tidemark::server
