#include "server/startup/cluster_init.h"

#include <fmt/format.h>

#include "base/random_id.h"
#include "cluster/founding.h"
#include "cluster/member_changes.h"
#include "cluster/racks.h"
#include "server/admin/json.h"
#include "server/admin/node_report.h"
#include "server/startup/member_records.h"

namespace tidemark::server {
namespace {

constexpr Duration kForwardingTimeout = std::chrono::seconds(20);
constexpr Duration kReservationTimeout = std::chrono::seconds(10);

absl::Status make_refusal(uint32_t node_id, std::string_view reason) {
  return absl::FailedPreconditionError(fmt::format("cannot found a cluster: node {} {}", node_id, reason));
}

// Sets the members' founding disks and racks in `record`, and adds those that do not answer to `reply`. Adds the
// indexes of those that can reserve a disk, which release 0.6 cannot, to `reserving_indexes`.
absl::Status survey_members(const Config& config, cluster::ClusterRecord& record, InitReply& reply,
                            std::vector<int>& reserving_indexes) {
  std::vector<NodeId> node_ids;
  for (const cluster::Member& member : record.members()) node_ids.push_back(NodeId{member.node_id()});
  const std::vector<absl::StatusOr<NodeIdentity>> identities = fetch_identities(config, record, node_ids);
  const NodeIdentity* previous = nullptr;
  for (int index = 0; index < record.members_size(); ++index) {
    const uint32_t node_id = record.members(index).node_id();
    const absl::StatusOr<NodeIdentity>& identity = identities[index];
    if (absl::IsUnavailable(identity.status())) {
      reply.add_silent_node_ids(node_id);
      continue;
    }
    if (!identity.ok()) return make_refusal(node_id, "answers: " + std::string(identity.status().message()));
    TIDEMARK_RETURN_IF_ERROR(check_node_is_unused(*identity));
    if (identity->node_id() != node_id) {
      return make_refusal(node_id, fmt::format("runs with node_id = {}", identity->node_id()));
    }
    if (previous != nullptr && previous->configuration_hash() != identity->configuration_hash()) {
      return make_refusal(node_id, fmt::format("has another [cluster] table than node {}", previous->node_id()));
    }
    previous = &*identity;
    if (identity->newest_format() >= format::kFormat6) reserving_indexes.push_back(index);
    record.mutable_members(index)->set_founding_disk_id(identity->disk_id());
    cluster::set_member_rack(record, NodeId{node_id}, identity->rack());
  }
  return absl::OkStatus();
}

// Replaces the founding disks of the members at `indexes` in `record` with durable ones, and adds the members that do
// not answer to `reply`.
absl::Status reserve_disks(const Config& config, const std::vector<int>& indexes, cluster::ClusterRecord& record,
                           InitReply& reply) {
  std::vector<HttpCall> calls;
  for (const int index : indexes) {
    HttpCall& call = calls.emplace_back(make_member_call(record.members(index), "/v1/init/reserve-disk"));
    call.json_body = "{}";
    call.timeout = kReservationTimeout;
  }
  const std::vector<absl::StatusOr<std::string>> bodies = make_http_calls(get_credentials(config), calls);
  for (size_t call_index = 0; call_index < calls.size(); ++call_index) {
    cluster::Member& member = *record.mutable_members(indexes[call_index]);
    const absl::StatusOr<NodeIdentity> identity = decode_json<NodeIdentity>(bodies[call_index]);
    if (identity.ok()) {
      member.set_founding_disk_id(identity->disk_id());
    } else if (absl::IsUnavailable(identity.status())) {
      reply.add_silent_node_ids(member.node_id());
    } else {
      return make_refusal(member.node_id(),
                          "cannot use its data directory: " + std::string(identity.status().message()));
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status check_node_is_unused(const NodeIdentity& identity) {
  if (cluster::ClusterRecord record; !identity.record().empty() && record.ParseFromString(identity.record())) {
    return make_refusal(identity.node_id(), fmt::format("already belongs to cluster {:?} ({:016x})",
                                                        record.cluster_name(), record.cluster_id()));
  }
  return identity.has_data() ? make_refusal(identity.node_id(), "already holds data") : absl::OkStatus();
}

absl::StatusOr<InitReply> init_cluster(const Config& config,
                                       absl::FunctionRef<absl::Status(const cluster::ClusterRecord&)> adopt_record) {
  if (!config.seeds.empty()) {
    return make_refusal(to_underlying(config.node_id), "has cluster.seeds; use a node of [[cluster.members]]");
  }
  // The configuration accepts older values, because they identify the clusters that were founded with them.
  if (config.initial_format < format::kOldestActiveFormat) {
    return absl::FailedPreconditionError(fmt::format("cluster.initial_format is {}, but a new cluster needs {} to {}",
                                                     config.initial_format, format::kOldestActiveFormat,
                                                     format::kNewestFormat));
  }
  cluster::ClusterRecord record = config.founding_record;
  cluster::set_active_format(record, config.initial_format);
  InitReply reply;
  reply.set_cluster_name(record.cluster_name());
  reply.set_node_count(record.members_size());
  for (const std::string& name : record.region_names()) TIDEMARK_RETURN_IF_ERROR(cluster::check_region_name(name));
  std::vector<int> reserving_indexes;
  TIDEMARK_RETURN_IF_ERROR(survey_members(config, record, reply, reserving_indexes));
  if (!reply.silent_node_ids().empty()) return reply;
  if (const cluster::Member& first_member = record.members(0); NodeId{first_member.node_id()} != config.node_id) {
    HttpCall call = make_member_call(first_member, "/v1/init");
    call.json_body = "{}";
    call.timeout = kForwardingTimeout;
    return decode_json<InitReply>(make_http_call(get_credentials(config), call));
  }
  TIDEMARK_RETURN_IF_ERROR(reserve_disks(config, reserving_indexes, record, reply));
  if (!reply.silent_node_ids().empty()) return reply;
  cluster::found_cluster(record, generate_nonzero_id<uint64_t>(), config.initial_format);
  TIDEMARK_RETURN_IF_ERROR(adopt_record(record));
  reply.set_cluster_id(fmt::format("{:016x}", record.cluster_id()));
  reply.set_active_format(record.active_format());
  return reply;
}

}  // namespace tidemark::server
