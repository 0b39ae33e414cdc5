#include "cluster/racks.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <map>

namespace tidemark::cluster {
namespace {

constexpr size_t kMaxRackLength = 64;

}  // namespace

absl::Status validate_rack(std::string_view rack) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '-' || character == '_';
  };
  if (rack.size() <= kMaxRackLength && absl::c_all_of(rack, is_allowed)) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("must have at most {} letters, digits, '.', '-' and '_'", kMaxRackLength));
}

void set_member_rack(ClusterRecord& record, NodeId node_id, const std::string& rack) {
  if (record.active_format() < format::kFormat5) return;
  for (Member& member : *record.mutable_members()) {
    if (NodeId{member.node_id()} == node_id) member.set_rack(rack);
  }
}

std::vector<NodeId> spread_over_racks(const ClusterRecord& record, const std::vector<NodeId>& node_ids) {
  std::map<std::string_view, size_t> rack_sizes;
  std::multimap<size_t, NodeId> ids_by_rank;
  for (const NodeId node_id : node_ids)
    ids_by_rank.emplace(rack_sizes[find_member(record, node_id)->rack()]++, node_id);
  std::vector<NodeId> spread_ids;
  spread_ids.reserve(node_ids.size());
  for (const auto& [rank, node_id] : ids_by_rank) spread_ids.push_back(node_id);
  return spread_ids;
}

std::vector<NodeId> list_neighbors(const ClusterRecord& record, NodeId node_id, size_t max_count) {
  const Member* own_member = find_member(record, node_id);
  if (own_member == nullptr) return {};
  std::vector<NodeId> ring_ids;
  for (const Member& member : record.members()) {
    if (&member == own_member || (member.region() == own_member->region() && member.state() == Member::ACTIVE))
      ring_ids.push_back(NodeId{member.node_id()});
  }
  ring_ids = spread_over_racks(record, ring_ids);
  absl::c_rotate(ring_ids, absl::c_find(ring_ids, node_id));
  ring_ids.erase(ring_ids.begin());
  // The end of the ring has only the largest racks.
  std::vector<NodeId> neighbor_ids = spread_over_racks(record, ring_ids);
  absl::c_stable_partition(neighbor_ids,
                           [&](NodeId id) { return find_member(record, id)->rack() != own_member->rack(); });
  neighbor_ids.resize(std::min(neighbor_ids.size(), max_count));
  return neighbor_ids;
}

std::vector<NodeId> list_rack_members(const ClusterRecord& record, NodeId node_id) {
  const Member* own_member = find_member(record, node_id);
  if (own_member == nullptr) return {};
  std::vector<NodeId> node_ids;
  for (const Member& member : record.members()) {
    if (member.region() == own_member->region() && member.rack() == own_member->rack())
      node_ids.push_back(NodeId{member.node_id()});
  }
  return node_ids;
}

}  // namespace tidemark::cluster
