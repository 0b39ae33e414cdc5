#pragma once

#include <string>

#include "cluster/record_register.h"
#include "server/admin/admin.pb.h"
#include "server/admin/http_client.h"
#include "server/admin/node_handles.h"

// The functions block, and are called on admin threads.
namespace tidemark::server {

cluster::ClusterRecord copy_record(const NodeHandles& node);

// Runs cluster::update_record, and passes the decided record to this node's Membership.
absl::StatusOr<cluster::ClusterRecord> change_record(const NodeHandles& node, const cluster::RecordEditor& editor);

NodeReport collect_node_report(const NodeHandles& node);
// As collect_node_report, with probe_sync_millis. Takes up to a second longer on a slow disk.
NodeReport collect_probed_report(const NodeHandles& node);

// What a node presents to the other members' admin endpoints before it runs. Afterwards it uses call_members.
HttpCredentials get_credentials(const Config& config);

// Returns a GET request for `path` at the member's admin endpoint.
HttpCall make_member_call(const cluster::Member& member, std::string path);

// Asks all members for their reports, concurrently.
ClusterStatus collect_cluster_status(const NodeHandles& node);

// Sums the histories of the members that report their traffic in `status`.
TrafficHistory collect_traffic_history(const NodeHandles& node, const ClusterStatus& status);

// Asks every member of `record`. The results are in the order of record.members().
std::vector<absl::StatusOr<NodeReport>> collect_member_reports(const NodeHandles& node,
                                                               const cluster::ClusterRecord& record);

}  // namespace tidemark::server
