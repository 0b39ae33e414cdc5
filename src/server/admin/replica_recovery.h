#pragma once

#include <absl/status/statusor.h>
#include <google/protobuf/empty.pb.h>

#include "server/admin/node_handles.h"
#include "server/admin/replica_recovery.pb.h"

// A node's side of `tidemark recover`. The functions block, and are called on admin threads.
namespace tidemark::server {

absl::StatusOr<CopyReports> report_copies(const NodeHandles& node, const google::protobuf::Empty& request);

// Applies the plans of the shards that this node has a copy of. What it has set aside is never removed afterwards.
absl::StatusOr<CopyReports> recover_copies(const NodeHandles& node, const RecoveryPlans& request);

// Applies cluster::merge_lost_changes. Needs a quorum of the record's shard.
absl::Status merge_record(const NodeHandles& node, const cluster::ClusterRecord& earlier);

// Makes `record`, which is an edited copy of the current revision, the next one. If the record's shard has no quorum,
// this node adopts it under a revision above any that the shard may have decided, and gossip spreads it.
// A record from before a recovery is refused, after merge_record.
absl::StatusOr<cluster::ClusterRecord> replace_record(const NodeHandles& node, const cluster::ClusterRecord& record);

// POST /v1/node/copy-catalogs, /v1/node/scan-copies and /v1/node/rewrite-copies.
absl::StatusOr<CopyCatalogs> report_copy_catalogs(const NodeHandles& node, const CopyCatalogRequest& request);
absl::StatusOr<CopyTasks> handle_scan_request(const NodeHandles& node, const CopyTasks& request);
absl::StatusOr<CopyTasks> handle_rewrite_request(const NodeHandles& node, const CopyTasks& request);

// POST /v1/node/check-purges.
absl::StatusOr<PurgeCheckStep> handle_purge_check(const NodeHandles& node, const PurgeCheckStep& request);

}  // namespace tidemark::server
