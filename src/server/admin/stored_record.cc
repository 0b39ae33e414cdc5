#include <absl/algorithm/container.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/status_macros.h"
#include "cluster/member_changes.h"
#include "server/admin/admin_server.h"
#include "server/admin/json.h"
#include "server/admin/node_report.h"

namespace tidemark::server {
namespace {

using cluster::ClusterRecord;

// Holds the decimal id of the node that owns the data directory.
constexpr const char* kNodeIdFileName = "node-id";
constexpr Duration kSeedRetryInterval = std::chrono::seconds(1);
constexpr Duration kRegistrationTimeout = std::chrono::seconds(10);

// A founding member asks the time servers, which are few and in all regions, in case it has lost its disk. It starts
// from the founding record if none of them has a later one.
absl::StatusOr<ClusterRecord> fetch_record(const Config& config) {
  const ClusterRecord& founding_record = config.founding_record;
  std::vector<HttpCall> calls;
  for (const Address& seed : config.seeds) calls.push_back({.address = seed, .path = "/v1/record"});
  for (const NodeId node_id : cluster::make_node_ids(founding_record.time_servers().node_ids())) {
    if (node_id == config.node_id) continue;
    calls.push_back(make_member_call(*cluster::find_member(founding_record, node_id), "/v1/record"));
  }
  ClusterRecord newest = founding_record;
  std::string failure;
  for (const absl::StatusOr<std::string>& body : make_http_calls(get_credentials(config), calls)) {
    if (absl::IsUnauthenticated(body.status()) && !config.seeds.empty()) return body.status();
    ClusterRecord record;
    if (!body.ok() || !record.ParseFromString(*body)) {
      failure = body.ok() ? "malformed reply" : std::string(body.status().message());
      continue;
    }
    const bool is_same_cluster = newest.revision() == 0 || record.cluster_id() == newest.cluster_id();
    if (is_same_cluster && record.revision() > newest.revision()) newest = std::move(record);
  }
  if (newest.revision() == 0) return absl::UnavailableError("no seed sent the cluster record: " + failure);
  return cluster::decode_record(newest.SerializeAsString());
}

// Returns `record` if it lists this node. Otherwise asks the seeds to register the node, and returns Unavailable.
absl::StatusOr<ClusterRecord> register_node(const Config& config, ClusterRecord record) {
  const bool is_member = cluster::find_member(record, config.node_id) != nullptr;
  TIDEMARK_RETURN_IF_ERROR(cluster::check_not_removed(record, config.node_id));
  if (is_member && config.region_name.empty()) return record;
  const auto region = absl::c_find(record.region_names(), config.region_name);
  if (region == record.region_names().end()) {
    return absl::FailedPreconditionError(fmt::format("to join cluster {:?} as node {}, set region to one of: {}",
                                                     record.cluster_name(), to_underlying(config.node_id),
                                                     fmt::join(record.region_names(), ", ")));
  }
  cluster::Member member = config.advertised_member;
  member.set_region(region - record.region_names().begin());
  // Finds a conflicting id or address, which the seed would refuse too.
  TIDEMARK_RETURN_IF_ERROR(cluster::register_member(record, member));
  if (is_member) return record;
  absl::Status status;
  for (const Address& seed : config.seeds) {
    const HttpCall call{seed, "/v1/members/register", encode_json(member), kRegistrationTimeout};
    status = make_http_call(get_credentials(config), call).status();
    if (status.ok()) return absl::UnavailableError("the node has registered as a spare");
  }
  return absl::UnavailableError("no seed has registered the node: " + std::string(status.message()));
}

absl::StatusOr<ClusterRecord> join_cluster(const Config& config, StopSignal& stop_signal) {
  while (true) {
    absl::StatusOr<ClusterRecord> record = fetch_record(config);
    if (record.ok()) record = register_node(config, *std::move(record));
    if (!absl::IsUnavailable(record.status())) return record;
    spdlog::info("waiting for the cluster record: reason={:?}", std::string(record.status().message()));
    if (stop_signal.wait_for_stop(kSeedRetryInterval)) return absl::CancelledError("stopped before joining a cluster");
  }
}

absl::Status claim_directory(const Config& config, lifecycle::DataDirectory& data_directory) {
  const std::string node_id = std::to_string(to_underlying(config.node_id));
  const absl::StatusOr<std::string> stored_id = data_directory.read_state_file(kNodeIdFileName);
  if (!stored_id.ok()) return data_directory.write_state_file(kNodeIdFileName, node_id);
  if (*stored_id == node_id) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("{} belongs to node {}, but node_id is {}", config.data_directory, *stored_id, node_id));
}

// Once stored, the record takes precedence over the configuration, which must not contradict it unnoticed.
absl::Status compare_with_configuration(const Config& config, const ClusterRecord& stored) {
  if (!config.seeds.empty()) return absl::OkStatus();
  if (stored.cluster_id() != config.founding_record.cluster_id()) {
    return absl::FailedPreconditionError(fmt::format(
        "{} belongs to cluster {:?}, whose initial_format, name, regions or founding members differ from [cluster]",
        config.data_directory, stored.cluster_name()));
  }
  for (const cluster::Member& member : config.founding_record.members()) {
    const cluster::Member* stored_member = cluster::find_member(stored, NodeId{member.node_id()});
    if (stored_member == nullptr || list_addresses(*stored_member) == list_addresses(member)) continue;
    return absl::FailedPreconditionError(
        fmt::format("the addresses of node {} in [[cluster.members]] differ from the cluster record in {}",
                    member.node_id(), config.data_directory));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<ClusterRecord> load_cluster_record(const Config& config, lifecycle::DataDirectory& data_directory,
                                                  StopSignal& stop_signal) {
  const absl::StatusOr<std::string> stored = data_directory.read_state_file(cluster::kRecordFileName);
  ClusterRecord record;
  if (stored.ok()) {
    TIDEMARK_ASSIGN_OR_RETURN(record, cluster::decode_record(*stored));
    TIDEMARK_RETURN_IF_ERROR(compare_with_configuration(config, record));
  } else if (!absl::IsNotFound(stored.status()) && !absl::IsDataLoss(stored.status())) {
    return stored.status();
  } else {
    TIDEMARK_ASSIGN_OR_RETURN(record, join_cluster(config, stop_signal));
  }
  TIDEMARK_RETURN_IF_ERROR(cluster::check_not_removed(record, config.node_id));
  if (cluster::find_member(record, config.node_id) == nullptr) {
    return absl::FailedPreconditionError(
        fmt::format("node {} is not a member of cluster {:?}", to_underlying(config.node_id), record.cluster_name()));
  }
  TIDEMARK_RETURN_IF_ERROR(claim_directory(config, data_directory));
  TIDEMARK_RETURN_IF_ERROR(data_directory.activate_format(record.active_format()));
  if (!stored.ok()) {
    TIDEMARK_RETURN_IF_ERROR(data_directory.write_state_file(cluster::kRecordFileName, record.SerializeAsString()));
  }
  return record;
}

}  // namespace tidemark::server
