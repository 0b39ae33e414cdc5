#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "cluster/cluster_record.h"
#include "server/config.h"
#include "server/startup/startup.pb.h"

namespace tidemark::server {

// Handles POST /v1/init on a node that waits. Founds the cluster only if every founding member answers, has the same
// [cluster] table, holds neither data nor a cluster record, and has reserved its disk; the reply lists those that do
// not answer. The member with the lowest id draws the cluster id and calls `adopt_record`, so concurrent requests found
// one cluster. Blocks.
absl::StatusOr<InitReply> init_cluster(const Config& config,
                                       absl::FunctionRef<absl::Status(const cluster::ClusterRecord&)> adopt_record);

// Returns FailedPrecondition if that node shows an existing cluster.
absl::Status check_node_is_unused(const NodeIdentity& identity);

}  // namespace tidemark::server
