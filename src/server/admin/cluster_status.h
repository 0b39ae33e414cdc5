#pragma once

#include <absl/status/statusor.h>

#include <vector>

#include "cluster/cluster_record.h"
#include "server/admin/admin.pb.h"
#include "server/status/node_states.h"

namespace tidemark::server {

// `reports` is in the order of record.members(). The replicas of an isolated node do not count as voting.
// `finished_move_count` is that of the current rebalance.
ClusterStatus summarize_cluster(const cluster::ClusterRecord& record, NodeId reporting_node_id,
                                const std::vector<absl::StatusOr<NodeReport>>& reports,
                                uint32_t finished_move_count = 0);

// Says whether the newest format of any node can be activated while `down_node_ids` may be down.
UpgradeStatus summarize_upgrade(const ClusterStatus& status, const std::vector<uint32_t>& down_node_ids);

// The newest format that is active, or whose finalization has begun on a node that answers.
format::FormatVersion get_required_format(const UpgradeStatus& upgrade);

}  // namespace tidemark::server
