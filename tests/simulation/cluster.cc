#include "simulation/cluster.h"

#include <fmt/ranges.h>

namespace tidemark::simulation {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using std::chrono::seconds;

namespace {

// Returns one line for each assignee that has no active replica of the assignment's move count.
std::string describe_unmet_assignment(const Cluster& cluster, ShardId shard_id) {
  const replication::ShardAssignment& assignment = cluster.assignments.at(shard_id);
  std::string description;
  for (RegionIndex region = 0; region < kReplicaCount; ++region) {
    const NodeId assignee_id = assignment.get_assignee(region);
    if (cluster.is_replica_active(shard_id, assignee_id)) continue;
    description += fmt::format("\n  shard {} waits for an active replica on node {} with move_count={}: is_moving={}",
                               to_underlying(shard_id), to_underlying(assignee_id), assignment.move_counts[region],
                               assignment.is_moving(region));
  }
  return description;
}

std::vector<NodeId> list_witnesses(uint32_t node_id, size_t node_count) {
  std::vector<NodeId> node_ids;
  for (uint32_t id = 1 + (node_id - 1) % kReplicaCount; id <= node_count; id += kReplicaCount) {
    if (id != node_id) node_ids.push_back(NodeId{id});
  }
  if (!node_ids.empty()) node_ids.resize(2, node_ids.front());
  return node_ids;
}

}  // namespace

ClusterOptions draw_cluster_options(Simulator& simulator) {
  ClusterOptions options{.node_count = kReplicaCount + simulator.draw_index(5),
                         .shard_count = 1 + simulator.draw_index(2),
                         .has_wan_delay = simulator.draw_chance(0.6)};
  options.has_witnesses = true;
  replication::Options& replication = options.node.replication;
  replication.status_interval = simulator.draw_duration(milliseconds(100), milliseconds(500));
  replication.closed_timestamp_lag = simulator.draw_duration(milliseconds(500), seconds(3));
  replication.purge_delay = {};  // These workloads have no explicit timestamps.
  replication.handover_timeout = simulator.draw_duration(seconds(2), seconds(5));
  replication.log_cap_bytes = simulator.draw_chance(0.5) ? 16 << 10 : 1 << 30;
  replication.max_pending_bytes = simulator.draw_chance(0.2) ? 4 << 10 : 1 << 20;
  replication.log_read_bytes = size_t{512} << simulator.draw_index(8);
  replication.snapshot_chunk_bytes = size_t{128} << simulator.draw_index(8);
  replication.max_staged_bytes = replication.snapshot_chunk_bytes << simulator.draw_index(4);
  replication.entry_reply_bytes = size_t{256} << simulator.draw_index(6);
  replication.max_concurrent_snapshots = 1 + simulator.draw_index(4);
  replication.move_bytes_per_second = size_t{8192} << simulator.draw_index(8);
  options.node.log.max_delay =
      simulator.draw_duration(microseconds(100), simulator.draw_chance(0.3) ? milliseconds(30) : milliseconds(2));
  options.node.store.lazy_flush_delay = simulator.draw_duration(milliseconds(10), seconds(2));
  options.node.store.immediate_flush_delay = simulator.draw_duration(milliseconds(1), milliseconds(100));
  // P2 assumes that a rebuild fits through the disk in 30 s. A loop commits one staged file per snapshot at a time, so
  // 128-byte files with 100 ms per commit would limit it to 38 KB.
  constexpr size_t kMinCommitBytesPerSecond = 4096;
  options.node.store.max_commit_delay =
      Duration(std::nano::den * replication.max_staged_bytes / kMinCommitBytesPerSecond);
  options.node.store.max_read_delay = simulator.draw_chance(0.5) ? milliseconds(20) : milliseconds(0);
  if (simulator.draw_chance(0.5)) options.node.neighbor_node_count = options.node_count;
  if (simulator.draw_chance(0.7)) options.max_finalization_time = simulator.draw_chance(0.5) ? seconds(20) : seconds(0);
  return options;
}

Cluster::Cluster(Simulator& simulator, const ClusterOptions& options)
    : simulator(simulator), options(options), network(simulator, options.has_wan_delay) {
  for (size_t shard_index = 0; shard_index < options.shard_count; ++shard_index) {
    for (RegionIndex region = 0; region < kReplicaCount; ++region) {
      const size_t region_size =
          options.has_fixed_placement ? 1 : (options.node_count + kReplicaCount - 1 - region) / kReplicaCount;
      assignments[static_cast<ShardId>(shard_index)].placement[region] =
          static_cast<NodeId>(1 + region + kReplicaCount * simulator.draw_index(region_size));
    }
  }
  for (uint32_t id = 1; id <= options.node_count; ++id) {
    nodes.push_back(std::make_unique<Node>(simulator, network, NodeId{id}, options.node, assignments));
    nodes.back()->on_old_disk = nodes.back()->on_lost_disk = [id](const std::string& reason) {
      throw Violation("node {} discarded an intact disk: {}", id, reason);
    };
    if (options.has_witnesses) {
      nodes.back()->boot_listeners.emplace_back([node_ids = list_witnesses(id, options.node_count)](Node& node) {
        node.get_boot()->host->set_witnesses(node_ids);
      });
    }
    network.set_format_gate(NodeId{id}, nodes.back()->format_gate);
    if (!options.max_finalization_time) continue;
    simulator.schedule_event(simulator.draw_duration({}, *options.max_finalization_time),
                             [&simulator, &node = *nodes.back()] {
                               simulator.record_event("format activated");
                               node.format_gate.advance_format(format::kNewestFormat);
                             });
  }
  if (!options.has_rebalancer) spread_record();
}

void Cluster::start_nodes() {
  for (const auto& node : nodes) node->start_node();
}

void Cluster::start_move(ShardId shard_id, NodeId target_id) {
  replication::ShardAssignment& assignment = assignments.at(shard_id);
  assignment.incoming[get_region(target_id)] = target_id;
  ++assignment.move_counts[get_region(target_id)];
  simulator.record_event("move", fmt::format("shard {} to node {}", to_underlying(shard_id), to_underlying(target_id)));
}

void Cluster::spread_record() {
  for (auto& [shard_id, assignment] : assignments) {
    for (RegionIndex region = 0; region < kReplicaCount; ++region) {
      if (!assignment.is_moving(region) || !is_replica_active(shard_id, assignment.incoming[region])) continue;
      assignment.placement[region] = std::exchange(assignment.incoming[region], NodeId{});
      simulator.record_event("move finished", fmt::format("shard {}", to_underlying(shard_id)));
    }
  }
  draw_node().update_assignments(assignments);
  simulator.schedule_event(simulator.draw_duration({}, milliseconds(200)), [this] { spread_record(); });
}

bool Cluster::is_replica_active(ShardId shard_id, NodeId node_id) const {
  const auto status = get_node(node_id).find_replica_status(shard_id);
  return status && status->phase == replication::ReplicaPhase::kActive &&
         status->move_count == assignments.at(shard_id).move_counts[get_region(node_id)];
}

bool Cluster::is_fully_replicated() const {
  for (const auto& [shard_id, assignment] : assignments) {
    for (RegionIndex region = 0; region < kReplicaCount; ++region) {
      if (assignment.is_moving(region) || !is_replica_active(shard_id, assignment.placement[region])) return false;
    }
  }
  return true;
}

std::string Cluster::find_divergence() const {
  std::string description;
  bool has_converged = is_fully_replicated();
  for (const auto& [shard_id, assignment] : assignments) {
    std::vector<replication::ReplicaStatus> statuses;
    for (const auto& node : nodes) {
      const auto status = node->find_replica_status(shard_id);
      if (!status) continue;
      statuses.push_back(*status);
      has_converged &= status->applied == statuses.front().applied && status->pending_entry_count == 0 &&
                       !status->is_receiving_snapshot;
      description +=
          fmt::format("\n  shard {} node {}: phase={} move_count={} applied={} pending={} snapshot={}",
                      to_underlying(shard_id), to_underlying(node->get_id()), get_phase_name(status->phase),
                      status->move_count, status->applied, status->pending_entry_count, status->is_receiving_snapshot);
    }
    has_converged &= statuses.size() == kReplicaCount;
    description += describe_unmet_assignment(*this, shard_id);
  }
  return has_converged ? "" : description;
}

}  // namespace tidemark::simulation
