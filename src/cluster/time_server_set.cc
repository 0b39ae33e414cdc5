#include "cluster/time_server_set.h"

#include <absl/algorithm/container.h>

#include <set>

#include "cluster/racks.h"
#include "cluster/record_shard.h"

namespace tidemark::cluster {
namespace {

constexpr size_t kMaxTimeServersPerRegion = 3;

bool has_live_majority(const std::vector<NodeId>& node_ids, const LivenessView& is_live) {
  return 2 * absl::c_count_if(node_ids, is_live) > std::ssize(node_ids);
}

// The racks with several failed members. Their other members may have failed too, without being known to.
std::set<std::string> list_failing_racks(const ClusterRecord& record, RegionIndex region, const LivenessView& is_live) {
  std::set<std::string> affected_racks;
  std::set<std::string> failing_racks;
  for (const NodeId node_id : list_members(record, region, Member::ACTIVE)) {
    const std::string& rack = find_member(record, node_id)->rack();
    if (!rack.empty() && !is_live(node_id) && !affected_racks.insert(rack).second) failing_racks.insert(rack);
  }
  return failing_racks;
}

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
  const replication::Placement record_holders = get_placement(record, get_record_shard());
  std::array<std::vector<NodeId>, kReplicaCount> candidates;
  size_t count_per_region = kMaxTimeServersPerRegion;
  for (RegionIndex region = 0; region < kReplicaCount; ++region) {
    std::vector<NodeId>& node_ids = candidates[region] = list_members(record, region, Member::ACTIVE);
    std::erase_if(node_ids, [&](NodeId node_id) { return !is_current(node_id) && !is_live(node_id); });
    absl::c_stable_partition(node_ids, is_current);
    absl::c_stable_partition(node_ids, [&](NodeId node_id) { return node_id != record_holders[region]; });
    const std::set<std::string> failing_racks = list_failing_racks(record, region, is_live);
    const auto live_end = absl::c_stable_partition(node_ids, is_live);
    const auto preferred_end = std::stable_partition(node_ids.begin(), live_end, [&](NodeId node_id) {
      return is_current(node_id) || !failing_racks.contains(find_member(record, node_id)->rack());
    });
    absl::c_copy(spread_over_racks(record, {node_ids.begin(), preferred_end}), node_ids.begin());
    count_per_region = std::min(count_per_region, node_ids.size());
  }
  std::vector<NodeId> selected_ids;
  for (const auto& node_ids : candidates) std::copy_n(node_ids.begin(), count_per_region, back_inserter(selected_ids));
  absl::c_sort(selected_ids);
  return selected_ids;
}

std::optional<TimeServerSet> plan_time_servers(const ClusterRecord& record, const LivenessView& is_live,
                                               uint64_t completed_epoch) {
  TimeServerSet servers = record.time_servers();
  std::vector<NodeId> next_ids = select_time_servers(record, is_live);
  // A preparation goes on unless one of its servers has failed and can be replaced, so that nodes with different views
  // do not cancel each other's.
  const bool is_preparing = has_live_majority(make_node_ids(servers.next_node_ids()), is_live) &&
                            absl::c_all_of(servers.next_node_ids(), [&](uint32_t node_id) {
                              return absl::c_linear_search(next_ids, NodeId{node_id}) || is_live(NodeId{node_id});
                            });
  if ((servers.is_joint() || is_preparing) && completed_epoch != servers.epoch()) return std::nullopt;
  if (servers.is_joint()) {
    *servers.mutable_node_ids() = servers.next_node_ids();
    servers.clear_next_node_ids();
    servers.set_is_joint(false);
  } else if (is_preparing) {
    servers.set_is_joint(true);
  } else {
    if (next_ids == make_node_ids(servers.node_ids())) next_ids.clear();
    if (next_ids == make_node_ids(servers.next_node_ids())) return std::nullopt;
    servers.clear_next_node_ids();
    for (const NodeId node_id : next_ids) servers.add_next_node_ids(to_underlying(node_id));
  }
  servers.set_epoch(servers.epoch() + 1);
  return servers;
}

bool is_spreading_change(const ClusterRecord& record, const LivenessView& is_live) {
  const TimeServerSet& servers = record.time_servers();
  const auto can_remain = [&](NodeId node_id) {
    const Member& member = *find_member(record, node_id);
    return is_live(node_id) && member.state() == Member::ACTIVE && !member.rack().empty();
  };
  return servers.next_node_ids().empty() && absl::c_all_of(make_node_ids(servers.node_ids()), can_remain) &&
         std::ssize(select_time_servers(record, is_live)) == servers.node_ids_size();
}

bool has_time_server_majority(const TimeServerSet& servers, const LivenessView& is_live) {
  return absl::c_all_of(list_voting_groups(servers),
                        [&](const auto& group) { return has_live_majority(group, is_live); });
}

void force_time_servers(ClusterRecord& record, const LivenessView& is_live) {
  TimeServerSet servers;
  servers.set_epoch(record.time_servers().epoch() + 1);
  std::array<size_t, kReplicaCount> server_counts{};
  for (const Member& member : record.members()) {
    if (member.state() != Member::DEPARTED && is_live(NodeId{member.node_id()}) &&
        server_counts[member.region()]++ < kMaxTimeServersPerRegion) {
      servers.add_node_ids(member.node_id());
    }
  }
  *record.mutable_time_servers() = std::move(servers);
}

}  // namespace tidemark::cluster
