#include "cluster/time_server_set.h"

#include <absl/algorithm/container.h>

#include <set>

namespace tidemark::cluster {
namespace {

constexpr size_t kMaxTimeServersPerRegion = 3;

}  // namespace

std::vector<std::vector<NodeId>> list_voting_groups(const TimeServerSet& servers) {
  std::vector<std::vector<NodeId>> groups = {make_node_ids(servers.node_ids())};
  if (servers.is_joint()) groups.push_back(make_node_ids(servers.next_node_ids()));
  return groups;
}

std::vector<NodeId> list_time_servers(const TimeServerSet& servers) {
  std::set<NodeId> node_ids;
  for (const uint32_t node_id : servers.node_ids()) node_ids.insert(NodeId{node_id});
  for (const uint32_t node_id : servers.next_node_ids()) node_ids.insert(NodeId{node_id});
  return {node_ids.begin(), node_ids.end()};
}

std::vector<NodeId> select_time_servers(const ClusterRecord& record, const LivenessView& is_live) {
  const auto is_current = [&record](NodeId node_id) {
    return absl::c_linear_search(record.time_servers().node_ids(), to_underlying(node_id));
  };
  std::array<std::vector<NodeId>, kReplicaCount> candidates;
  size_t count_per_region = kMaxTimeServersPerRegion;
  for (RegionIndex region = 0; region < kReplicaCount; ++region) {
    std::vector<NodeId>& node_ids = candidates[region] = list_members(record, region, Member::ACTIVE);
    std::erase_if(node_ids, [&](NodeId node_id) { return !is_current(node_id) && !is_live(node_id); });
    absl::c_stable_partition(node_ids, is_live);
    absl::c_stable_partition(node_ids, is_current);
    count_per_region = std::min(count_per_region, node_ids.size());
  }
  std::vector<NodeId> selected_ids;
  for (const auto& node_ids : candidates) std::copy_n(node_ids.begin(), count_per_region, back_inserter(selected_ids));
  absl::c_sort(selected_ids);
  return selected_ids;
}

void advance_time_servers(ClusterRecord& record, const LivenessView& is_live, uint64_t completed_epoch) {
  TimeServerSet& servers = *record.mutable_time_servers();
  const bool is_complete = completed_epoch == servers.epoch();
  std::vector<NodeId> next_ids = select_time_servers(record, is_live);
  if (next_ids == make_node_ids(servers.node_ids())) next_ids.clear();
  if (servers.is_joint()) {
    if (!is_complete) return;
    *servers.mutable_node_ids() = servers.next_node_ids();
    servers.clear_next_node_ids();
    servers.set_is_joint(false);
  } else if (next_ids != make_node_ids(servers.next_node_ids())) {
    servers.clear_next_node_ids();
    for (const NodeId node_id : next_ids) servers.add_next_node_ids(to_underlying(node_id));
  } else if (!next_ids.empty() && is_complete) {
    servers.set_is_joint(true);
  } else {
    return;
  }
  servers.set_epoch(servers.epoch() + 1);
}

}  // namespace tidemark::cluster
