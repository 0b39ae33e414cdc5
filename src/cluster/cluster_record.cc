#include "cluster/cluster_record.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <set>

#include "base/bytes.h"
#include "base/status_macros.h"
#include "cluster/address.h"
#include "cluster/founding.h"
#include "cluster/time_server_set.h"
#include "format/release.h"

namespace tidemark::cluster {
namespace {

using RegionMembers = std::array<std::vector<uint32_t>, kReplicaCount>;

template <typename... Arguments>
absl::Status make_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return absl::InvalidArgumentError(fmt::format(format, std::forward<Arguments>(arguments)...));
}

absl::Status validate_addresses(const Member& member, std::set<std::string>& used_addresses) {
  for (const std::string* text : {&member.cql_address(), &member.peer_address(), &member.admin_address()}) {
    TIDEMARK_ASSIGN_OR_RETURN(const Address address, parse_address(*text));
    if (is_wildcard(address)) return make_error("node {}: {} cannot be dialed", member.node_id(), *text);
    if (!used_addresses.insert(format_address(address)).second) {
      return make_error("node {}: the address {} is used twice", member.node_id(), *text);
    }
  }
  return absl::OkStatus();
}

absl::Status validate_members(const ClusterRecord& record) {
  const std::set<std::string> region_names(record.region_names().begin(), record.region_names().end());
  if (record.region_names_size() != kReplicaCount || region_names.size() != kReplicaCount ||
      region_names.contains("")) {
    return make_error("a cluster needs {} distinct, non-empty region names", kReplicaCount);
  }
  if (static_cast<size_t>(record.members_size()) > kMaxMemberCount) {
    return make_error("a cluster has at most {} members, not {}", kMaxMemberCount, record.members_size());
  }
  uint32_t previous_id = 0;
  std::set<std::string> used_addresses;
  std::array<bool, kReplicaCount> has_member{};
  for (const Member& member : record.members()) {
    if (member.node_id() == 0 || member.node_id() > kMaxNodeId) {
      return make_error("node_id {} is not between 1 and {}", member.node_id(), kMaxNodeId);
    }
    if (member.node_id() <= previous_id) return make_error("node_id {} is listed twice", member.node_id());
    previous_id = member.node_id();
    if (member.region() >= kReplicaCount) return make_error("node {} has no valid region", member.node_id());
    has_member[member.region()] = true;
    TIDEMARK_RETURN_IF_ERROR(validate_addresses(member, used_addresses));
  }
  for (int region = 0; region < record.region_names_size(); ++region) {
    if (!has_member[region]) return make_error("region {:?} has no member", record.region_names(region));
  }
  return absl::OkStatus();
}

// Each run of node_ids.size() consecutive shards uses every node of a region once. The runs are rotated differently in
// each region, so that a node shares its shards with several peers and a rebuild has several sources.
void place_shards(const RegionMembers& region_members, ClusterRecord& record) {
  for (size_t shard_index = 0; shard_index < kShardCount; ++shard_index) {
    ShardPlacement& placement = *record.add_shards();
    for (size_t region = 0; region < kReplicaCount; ++region) {
      const std::vector<uint32_t>& node_ids = region_members[region];
      const size_t rotation = region * (shard_index / node_ids.size());
      placement.add_node_ids(node_ids[(shard_index + rotation) % node_ids.size()]);
    }
  }
}

// Addresses are excluded, since they do not affect which node holds which data.
uint64_t compute_cluster_id(const ClusterRecord& record) {
  std::string identity;
  append_sized(identity, record.cluster_name());
  for (const std::string& name : record.region_names()) append_sized(identity, name);
  for (const Member& member : record.members()) {
    append_varint(identity, member.node_id());
    append_varint(identity, member.region());
  }
  // A node that is configured with another initial format must not spread it. Release 0.1 has no such setting.
  if (record.active_format() > 1) append_varint(identity, record.active_format());
  return XXH3_64bits(identity.data(), identity.size());
}

}  // namespace

absl::StatusOr<ClusterRecord> create_founding_record(std::string cluster_name,
                                                     const std::array<std::string, kReplicaCount>& region_names,
                                                     std::vector<Member> members,
                                                     format::FormatVersion initial_format) {
  std::sort(members.begin(), members.end(),
            [](const Member& left, const Member& right) { return left.node_id() < right.node_id(); });
  ClusterRecord record;
  record.set_revision(1);
  record.set_cluster_name(std::move(cluster_name));
  set_active_format(record, initial_format);
  record.mutable_region_names()->Assign(region_names.begin(), region_names.end());
  record.mutable_members()->Assign(members.begin(), members.end());
  TIDEMARK_RETURN_IF_ERROR(validate_members(record));

  RegionMembers region_members;
  for (const Member& member : members) region_members[member.region()].push_back(member.node_id());
  place_shards(region_members, record);
  for (const NodeId node_id : select_time_servers(record, [](NodeId) { return true; })) {
    record.mutable_time_servers()->add_node_ids(to_underlying(node_id));
  }
  record.set_cluster_id(compute_cluster_id(record));
  return record;
}

absl::Status validate_record(const ClusterRecord& record) {
  TIDEMARK_RETURN_IF_ERROR(validate_members(record));
  if (record.shards_size() != kShardCount) return make_error("the record has {} shards", record.shards_size());
  for (int shard_index = 0; shard_index < record.shards_size(); ++shard_index) {
    const auto& node_ids = record.shards(shard_index).node_ids();
    for (int region = 0; region < record.region_names_size(); ++region) {
      const Member* member = node_ids.size() == kReplicaCount ? find_member(record, NodeId{node_ids[region]}) : nullptr;
      if (member == nullptr || member->region() != static_cast<uint32_t>(region)) {
        return make_error("shard {} has no replica in region {:?}", shard_index, record.region_names(region));
      }
    }
  }
  const TimeServerSet& servers = record.time_servers();
  if (servers.node_ids().empty() || (servers.is_joint() && servers.next_node_ids().empty())) {
    return make_error("the record has no time server");
  }
  for (const NodeId node_id : list_required_members(record)) {
    if (find_member(record, node_id) == nullptr) return make_error("node {} is not a member", to_underlying(node_id));
  }
  return absl::OkStatus();
}

absl::StatusOr<ClusterRecord> decode_record(std::string_view bytes) {
  ClusterRecord record;
  if (!record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_error("the cluster record is malformed");
  }
  // A later format may have other rules, so its refusal takes precedence.
  TIDEMARK_RETURN_IF_ERROR(check_active_format(record));
  TIDEMARK_RETURN_IF_ERROR(validate_record(record));
  return record;
}

absl::Status check_active_format(const ClusterRecord& record) {
  if (format::is_format_supported(record.active_format())) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("the cluster has activated format {}, which release {} does not support; use release {}",
                  record.active_format(), format::kReleaseName, record.required_release()));
}

const Member* find_member(const ClusterRecord& record, NodeId node_id) {
  const auto found =
      std::partition_point(record.members().begin(), record.members().end(),
                           [node_id](const Member& member) { return NodeId{member.node_id()} < node_id; });
  return found != record.members().end() && NodeId{found->node_id()} == node_id ? &*found : nullptr;
}

absl::Status check_not_removed(const ClusterRecord& record, NodeId node_id) {
  const Member* member = find_member(record, node_id);
  const bool is_removed = member == nullptr ? absl::c_linear_search(record.removed_node_ids(), to_underlying(node_id))
                                            : member->state() == Member::DEPARTED;
  if (!is_removed) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("node {} was removed from cluster {:?}; to join again, use a new node_id and an empty data_directory",
                  to_underlying(node_id), record.cluster_name()));
}

void set_member_state(ClusterRecord& record, NodeId node_id, Member::State state) {
  for (Member& member : *record.mutable_members()) {
    if (NodeId{member.node_id()} == node_id) member.set_state(state);
  }
}

std::vector<NodeId> list_members(const ClusterRecord& record, RegionIndex region, Member::State state) {
  std::vector<NodeId> node_ids;
  for (const Member& member : record.members()) {
    if (member.region() == region && member.state() == state) node_ids.push_back(NodeId{member.node_id()});
  }
  return node_ids;
}

std::set<NodeId> list_required_members(const ClusterRecord& record) {
  std::set<NodeId> node_ids;
  for (const replication::ShardAssignment& assignment : list_assignments(record)) {
    node_ids.insert(assignment.placement.begin(), assignment.placement.end());
    node_ids.insert(assignment.incoming.begin(), assignment.incoming.end());
  }
  for (const NodeId node_id : list_time_servers(record.time_servers())) node_ids.insert(node_id);
  node_ids.erase(NodeId{});
  return node_ids;
}

std::array<std::string, 3> list_addresses(const Member& member) {
  return {member.cql_address(), member.peer_address(), member.admin_address()};
}

std::vector<NodeId> make_node_ids(const google::protobuf::RepeatedField<uint32_t>& values) {
  std::vector<NodeId> node_ids;
  for (const uint32_t value : values) node_ids.push_back(NodeId{value});
  return node_ids;
}

replication::Placement get_placement(const ClusterRecord& record, ShardId shard_id) {
  const auto& node_ids = record.shards(to_underlying(shard_id)).node_ids();
  return {NodeId{node_ids[0]}, NodeId{node_ids[1]}, NodeId{node_ids[2]}};
}

replication::ShardAssignment get_assignment(const ClusterRecord& record, ShardId shard_id) {
  const ShardPlacement& shard = record.shards(to_underlying(shard_id));
  replication::ShardAssignment assignment{.placement = get_placement(record, shard_id)};
  for (int region = 0; region < record.region_names_size(); ++region) {
    if (region < shard.incoming_ids_size()) assignment.incoming[region] = NodeId{shard.incoming_ids(region)};
    if (region < shard.move_counts_size()) assignment.move_counts[region] = shard.move_counts(region);
  }
  return assignment;
}

std::vector<replication::ShardAssignment> list_assignments(const ClusterRecord& record) {
  std::vector<replication::ShardAssignment> assignments(kShardCount);
  for (size_t index = 0; index < kShardCount; ++index) {
    assignments[index] = get_assignment(record, static_cast<ShardId>(index));
  }
  return assignments;
}

}  // namespace tidemark::cluster
