#pragma once

#include <functional>
#include <map>
#include <string_view>
#include <vector>

#include "catalog/paxos/register_client.h"
#include "cluster/announcement_tracker.h"
#include "cluster/membership.h"
#include "cluster/rebalance_options.h"
#include "cluster/rebalance_step.h"
#include "replication/shard_host.h"

namespace tidemark::cluster {

using ReplicaStatusVisitor = std::function<void(const std::vector<replication::ReplicaStatus>&)>;

// The references must outlive the Rebalancer. All functions are called on the loop of `membership`.
struct RebalancerEnvironment {
  NodeId node_id{};
  Scheduler& scheduler;
  Transport& transport;
  Membership& membership;
  catalog::RegisterClient register_client;
  // Calls the function on this loop with the statuses of this node's replicas, once for each ShardHost.
  std::function<void(const ReplicaStatusVisitor&)> visit_replica_statuses;
  RebalanceOptions options;
  std::string rack;  // From this node's configuration.
  // Calls the function on this loop, unless the measurement fails.
  std::function<void(Callback<DiskUsage>)> measure_disk_usage = [](Callback<DiskUsage> /*on_done*/) {};
};

// The live, active member with the lowest id, other than `excluded_id`.
std::optional<NodeId> find_rebalance_coordinator(const Membership& membership, NodeId excluded_id = {});

// Carries out the membership changes that the cluster record states. Every node reports its finished copies to the
// coordinator, which is the live, active member with the lowest id. The coordinator applies apply_rebalance_step by
// compare-and-set and keeps no state that matters, so it may change at any time, and two at once are safe.
//
// Performs no I/O except through the environment. Not thread-safe, and must outlive the scheduler's last task.
class Rebalancer {
 public:
  explicit Rebalancer(RebalancerEnvironment environment) : environment_(std::move(environment)) {}

  void start_rounds();

  // Handles a Protocol::kRebalance message, which is routed to shard 0. Ignores a malformed one.
  void handle_message(NodeId sender_id, std::string_view message);

 private:
  [[nodiscard]] NodeId find_coordinator() const;
  void send_report(NodeId coordinator_id, const MoveReport& report);
  void report_ready_moves(const std::vector<replication::ReplicaStatus>& statuses);
  void report_stalled_disk();
  void report_changed_rack();
  void report_disk_usage(const DiskUsage& usage);
  ClusterObservation observe_cluster();
  void propose_step();

  RebalancerEnvironment environment_;
  decltype(ClusterObservation::ready_moves) ready_moves_;
  std::set<NodeId> stalled_ids_;
  AnnouncementTracker announcements_;  // Runs on every node, since any may become the coordinator.
  decltype(ClusterObservation::racks) reported_racks_;
  std::map<NodeId, MonotonicTime> down_times_;           // When this coordinator first found each member down.
  size_t small_move_count_ = 0;                          // Consecutive reported moves of small replicas.
  std::map<NodeId, MonotonicTime> retention_deadlines_;  // See MoveReport.retained_node_ids.
  // With the time of the report.
  std::map<NodeId, std::pair<DiskUsage, MonotonicTime>> disk_reports_;
  MonotonicTime next_disk_report_time_;
  size_t idle_round_count_ = 0;
  bool is_proposing_ = false;
};

}  // namespace tidemark::cluster
