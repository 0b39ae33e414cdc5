#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <optional>
#include <vector>

#include "cluster/cluster_record.h"
#include "server/admin/http_client.h"
#include "server/config.h"
#include "server/startup/startup.pb.h"

// Asks other members, through their admin endpoints, which cluster they belong to. The functions block.
namespace tidemark::server {

// Behaves as make_http_calls with the node's credentials.
using HttpCaller = std::function<std::vector<absl::StatusOr<std::string>>(const std::vector<HttpCall>&)>;

// `config` must outlive the result.
HttpCaller make_http_caller(const Config& config);

// The results are in the order of `node_ids`, which are members of `record`.
std::vector<absl::StatusOr<NodeIdentity>> fetch_identities(const Config& config, const cluster::ClusterRecord& record,
                                                           const std::vector<NodeId>& node_ids);

// Returns the admin addresses of the time servers, which are few and in all regions, and of a few other members that
// change with `round_index`. Omits this node.
std::vector<Address> sample_members(const Config& config, const cluster::ClusterRecord& record, size_t round_index);

// Returns the newest record of the cluster that most of the nodes at `addresses` belong to, ignoring clusters that
// contradict the configuration. Returns Unavailable if there is none or a tie, and fails as decode_record does. Adds
// the addresses of that cluster's nodes that have answered to `responders`, unless that is null.
absl::StatusOr<cluster::ClusterRecord> fetch_record(const Config& config, const HttpCaller& make_calls,
                                                    const std::vector<Address>& addresses,
                                                    std::vector<Address>* responders = nullptr);

// Returns FailedPrecondition if most members, this node included, belong to another cluster than `record`, or if a
// later revision of `record` has removed or lost this node. If one follows a recovery that `record` has missed, stores
// it in `recovered_record`, unless that is null.
absl::Status check_not_foreign(const Config& config, const HttpCaller& make_calls, const cluster::ClusterRecord& record,
                               std::optional<cluster::ClusterRecord>* recovered_record = nullptr);

// For a node that has been a member. Returns FailedPrecondition if `record` neither lists it nor has removed it.
absl::Status check_addition_is_kept(const Config& config, const cluster::ClusterRecord& record);

absl::Status make_foreign_directory_error(const Config& config);

}  // namespace tidemark::server
