#include "cluster/member_changes.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "base/status_macros.h"

namespace tidemark::cluster {
namespace {

absl::Status make_unknown_member_error(NodeId node_id) {
  return absl::FailedPreconditionError(
      fmt::format("node {} is not a member; a new node must first be started with cluster.seeds and region",
                  to_underlying(node_id)));
}

}  // namespace

absl::Status register_member(ClusterRecord& record, Member member) {
  const NodeId node_id{member.node_id()};
  TIDEMARK_RETURN_IF_ERROR(check_not_removed(record, node_id));
  if (const Member* existing = find_member(record, node_id)) {
    if (existing->region() == member.region() && list_addresses(*existing) == list_addresses(member)) {
      return absl::OkStatus();
    }
    return absl::FailedPreconditionError(
        fmt::format("node_id {} belongs to a member with another region or other addresses (peer address {})",
                    member.node_id(), existing->peer_address()));
  }
  member.set_state(Member::SPARE);
  *record.add_members() = std::move(member);
  absl::c_sort(*record.mutable_members(),
               [](const Member& left, const Member& right) { return left.node_id() < right.node_id(); });
  return validate_record(record);
}

absl::Status change_members(ClusterRecord& record, const std::vector<NodeId>& added_ids,
                            const std::vector<NodeId>& removed_ids) {
  for (const NodeId node_id : added_ids) {
    TIDEMARK_RETURN_IF_ERROR(check_not_removed(record, node_id));
    if (find_member(record, node_id) == nullptr) return make_unknown_member_error(node_id);
    if (absl::c_linear_search(removed_ids, node_id)) {
      return absl::InvalidArgumentError(fmt::format("node {} cannot replace itself", to_underlying(node_id)));
    }
    set_member_state(record, node_id, Member::ACTIVE);
  }
  for (const NodeId node_id : removed_ids) {
    if (!check_not_removed(record, node_id).ok()) continue;
    if (find_member(record, node_id) == nullptr) return make_unknown_member_error(node_id);
    set_member_state(record, node_id, Member::LEAVING);
  }
  for (RegionIndex region = 0; region < kReplicaCount; ++region) {
    if (!list_members(record, region, Member::ACTIVE).empty()) continue;
    return absl::FailedPreconditionError(
        fmt::format("region {:?} would have no active node; add one first", record.region_names(region)));
  }
  return absl::OkStatus();
}

absl::Status check_region_name(const std::string& name) {
  if (name != "class") return absl::OkStatus();
  return absl::InvalidArgumentError(
      "a region cannot be named \"class\", which is a key of every keyspace's replication");
}

absl::Status rename_region(ClusterRecord& record, const std::string& old_name, const std::string& new_name,
                           const LivenessView& is_live) {
  TIDEMARK_RETURN_IF_ERROR(check_region_name(new_name));
  auto& names = *record.mutable_region_names();
  const auto name = absl::c_find(names, old_name);
  if (name == names.end()) {
    if (absl::c_linear_search(names, new_name)) return absl::OkStatus();
    return absl::FailedPreconditionError(
        fmt::format("there is no region {:?}; the regions are: {}", old_name, fmt::join(names, ", ")));
  }
  for (const Member& member : record.members()) {
    if (member.region() != name - names.begin() || !is_live(NodeId{member.node_id()})) continue;
    return absl::FailedPreconditionError(
        fmt::format("node {} of region {:?} is not known to be down; repeat the command when no other region reaches "
                    "any of its nodes, and `tidemark node status` lists them all as down",
                    member.node_id(), old_name));
  }
  for (Member& member : *record.mutable_members()) {
    if (member.region() == name - names.begin()) member.add_former_region_names(old_name);
  }
  *name = new_name;
  return validate_record(record);
}

}  // namespace tidemark::cluster
