#pragma once

#include "server/status/report_index.h"

namespace tidemark::server {

// Sets can_stop and stop_blocker of each node of `status`, whose other fields are complete. A node can stop if the
// other two replicas of each of its shards serve, are current and commit in time together, every node keeps a majority
// of the time servers, and requests through the other nodes succeed.
void check_node_stops(const cluster::ClusterRecord& record, const ReportIndex& index, ClusterStatus& status);

}  // namespace tidemark::server
