#include "simulation/outage_scenario.h"

#include "simulation/acceptor_workload.h"
#include "simulation/fault_injector.h"
#include "simulation/recovery_operator.h"
#include "simulation/repair_services.h"
#include "simulation/scenario.h"
#include "simulation/seal_workload.h"
#include "simulation/workload.h"

namespace tidemark::simulation {
namespace {

using std::chrono::seconds;

ClusterOptions draw_outage_options(Simulator& simulator) {
  ClusterOptions options = draw_cluster_options(simulator);
  options.node.replication.log_cap_bytes = 16 << 10;
  options.node.replication.min_eviction_delay = simulator.draw_duration(seconds(2), seconds(6));
  return options;
}

void check_purging_without(Cluster& cluster, ShardId shard_id, NodeId absent_id) {
  const replication::Placement placement = cluster.assignments.at(shard_id).placement;
  const NodeId witness_id = placement[(get_region(absent_id) + 1) % kReplicaCount];
  const ClockMicros start_micros = cluster.get_node(witness_id).get_boot()->clock.read_clock().value();
  const auto has_purged = [&](NodeId node_id) {
    return node_id == absent_id ||
           cluster.get_node(node_id).find_replica_status(shard_id)->purge_horizon > start_micros;
  };
  if (!cluster.simulator.run_until([&] { return std::ranges::all_of(placement, has_purged); }, seconds(40)))
    throw Violation("shard {} purges nothing without node {}", to_underlying(shard_id), to_underlying(absent_id));
}

void move_random_replica(Cluster& cluster, ShardId shard_id) {
  const NodeId target_id = cluster.draw_node().get_id();
  if (cluster.assignments.at(shard_id).placement[get_region(target_id)] != target_id)
    cluster.start_move(shard_id, target_id);
}

class EvictionScenario {
 public:
  explicit EvictionScenario(Simulator& simulator) : simulator_(simulator) {}

  void run_scenario() {
    cluster_.start_nodes();
    check_convergence(cluster_);
    workload_.set_running(true);
    simulator_.run_for(simulator_.draw_duration(seconds(1), seconds(3)));
    if (simulator_.draw_chance(0.4)) return_move_to_source();
    for (const auto& node : cluster_.nodes) cut_link(node->get_id(), evicted_.get_id());
    simulator_.run_for(simulator_.draw_duration({}, seconds(1)));
    if (simulator_.draw_chance(0.5)) evicted_.crash_node(simulator_.draw_chance(0.5));
    check_purging_without(cluster_, kShardId, evicted_.get_id());
    workload_.set_running(false);
    simulator_.run_for(seconds(8));
    const bool has_claim = simulator_.draw_chance(0.3);
    if (has_claim) interrupt_move();
    const size_t choice = simulator_.draw_index(3);
    if (choice == 0) return return_beside_damage();
    choice == 1 ? return_beside_lost_disk(has_claim) : heal_cluster();
    spare_.is_retired = false;
    heal_cluster();
    check_convergence(cluster_);
    check_digests(cluster_);
    workload_.check_final_state();
  }

 private:
  static constexpr ShardId kShardId{};

  static ClusterOptions draw_options(Simulator& simulator) {
    ClusterOptions options = draw_outage_options(simulator);
    options.node_count = 2 * kReplicaCount;
    options.node.neighbor_node_count = 0;
    options.shard_count = 1;
    options.has_fixed_placement = true;
    return options;
  }

  [[nodiscard]] Node& get_peer(size_t index) const {
    return *cluster_.nodes[replication::get_other_regions(region_)[index]];
  }

  void cut_link(NodeId first_id, NodeId second_id) {
    if (first_id == second_id) return;
    cluster_.network.set_blocked(first_id, second_id, true);
    cluster_.network.set_blocked(second_id, first_id, true);
  }

  void heal_cluster() {
    cluster_.network.unblock_all();
    cluster_.start_nodes();
  }

  void run_events_until(const std::function<bool()>& condition, std::string_view description) {
    for (const Duration deadline = simulator_.get_time() + seconds(30); !condition(); simulator_.run_next_event()) {
      if (simulator_.get_time() > deadline) throw Violation("{} within 30 s", description);
    }
  }

  // Returns when the source has adopted the move, and before it has announced that.
  void return_move_to_source() {
    spare_.crash_node(/*loses_power=*/false);
    cluster_.start_move(kShardId, spare_.get_id());
    simulator_.run_for(simulator_.draw_duration({}, seconds(1)));
    cluster_.start_move(kShardId, evicted_.get_id());
    run_events_until([this] { return cluster_.is_replica_active(kShardId, evicted_.get_id()); }, "no move is adopted");
  }

  // The claim of the move's target replaces the eviction on both peers, and the target stops.
  void interrupt_move() {
    spare_.start_node();
    cluster_.start_move(kShardId, spare_.get_id());
    const auto has_claim = [this](size_t index) {
      return get_peer(index).find_replica_status(kShardId)->holders[region_].node_id == spare_.get_id();
    };
    run_events_until([&] { return has_claim(0) && has_claim(1); }, "the target makes no claim");
    spare_.crash_node(/*loses_power=*/false);
    spare_.is_retired = true;
    simulator_.run_for(seconds(1));
  }

  // Behind a claim, the copy does not learn of its eviction, and keeps its voided entries for the operator.
  void return_beside_lost_disk(bool may_freeze_copy) {
    Node& lost_node = get_peer(simulator_.draw_index(2));
    lost_node.crash_node(/*loses_power=*/true);
    lost_node.erase_disk();
    heal_cluster();
    simulator_.run_for(seconds(10));
    const uint32_t evicted_id = to_underlying(evicted_.get_id());
    for (int round = 0; round < 2; ++round) {
      auto plan = plan_recovery(cluster_, kShardId);
      if (plan && !plan->frozen_copies().empty()) {
        if (!may_freeze_copy) throw Violation("the evicted copy is frozen: {}", plan->ShortDebugString());
        plan = plan_recovery(cluster_, kShardId, {{{evicted_id, "exported"}}, {evicted_id}});
      }
      if (plan) apply_plan(cluster_, *plan);
      spare_.is_retired = false;
      heal_cluster();
      simulator_.run_for(seconds(20));
    }
  }

  // The accepted loss may undelete rows, so the workload's history does not apply.
  void return_beside_damage() {
    std::optional<storage::KeyRange> first_range;
    bool is_shared = false;
    const auto is_row_range = [](const storage::KeyRange& range) {
      return range.start > storage::get_store_range(kShardId, kSerialStore).end;
    };
    for (int attempt = 0; attempt < 1000 && !is_shared; ++attempt) {
      get_peer(first_range ? 1 : 0).get_boot()->store->lose_block(kShardId, 4, [&](const storage::KeyRange& range) {
        if (first_range) return is_shared = range.start == first_range->start;
        if (is_row_range(range)) first_range = range;
        return first_range.has_value();
      });
    }
    heal_cluster();
    simulator_.run_for(seconds(15));
    const auto status = evicted_.find_replica_status(kShardId);
    if (is_shared && (!status || !status->is_founder))
      throw Violation("P12: the evicted replica has deleted the last intact copy of a range");
    spare_.is_retired = false;
    heal_cluster();
    repair_services_.accept_loss(seconds(60));
    check_repair(cluster_);
    check_digests(cluster_);
  }

  Simulator& simulator_;
  Cluster cluster_{simulator_, draw_options(simulator_)};
  RowWorkload workload_{cluster_};
  RepairServices repair_services_{cluster_};
  const RegionIndex region_ = simulator_.draw_index(kReplicaCount);
  Node& evicted_ = *cluster_.nodes[region_];
  Node& spare_ = *cluster_.nodes[region_ + kReplicaCount];
};

}  // namespace

void run_eviction_scenario(Simulator& simulator) { EvictionScenario(simulator).run_scenario(); }

void run_outage_scenario(Simulator& simulator) {
  Cluster cluster(simulator, draw_outage_options(simulator));
  RowWorkload row_workload(cluster);
  AcceptorWorkload acceptor_workload(cluster);
  SealWorkload seal_workload(cluster, /*isolates_origins=*/false);
  FaultInjector fault_injector(cluster, /*keeps_disks=*/true);
  cluster.start_nodes();
  check_convergence(cluster);

  acceptor_workload.set_running(true);
  for (size_t round_count = 1 + simulator.draw_index(2); round_count > 0; --round_count) {
    row_workload.set_running(true);
    seal_workload.set_running(simulator.draw_chance(0.3));
    simulator.run_for(simulator.draw_duration({}, seconds(3)));
    const ShardId shard_id = cluster.draw_shard();
    Node& node = cluster.get_node(cluster.assignments.at(shard_id).placement[simulator.draw_index(kReplicaCount)]);
    const bool has_further_faults = simulator.draw_chance(0.7);
    if (has_further_faults && simulator.draw_chance(0.5)) {
      move_random_replica(cluster, shard_id);
      simulator.run_for(simulator.draw_duration({}, seconds(1)));
    }
    simulator.record_event("outage", fmt::format("node {}", to_underlying(node.get_id())));
    node.crash_node(simulator.draw_chance(0.5));
    node.is_retired = true;
    if (has_further_faults) {
      simulator.run_for(simulator.draw_duration({}, seconds(15)));
      fault_injector.inject_faults(simulator.draw_duration({}, seconds(10)));
    } else {
      check_purging_without(cluster, shard_id, node.get_id());
    }
    node.is_retired = false;
    node.start_node();
    if (has_further_faults) fault_injector.inject_faults(simulator.draw_duration({}, seconds(5)));
    fault_injector.heal_cluster();
    row_workload.set_running(false);
    seal_workload.set_running(false);
    // Messages that were delayed before the heal are still arriving.
    simulator.run_for(seconds(11));
    check_convergence(cluster);
    check_digests(cluster);
    seal_workload.check_final_state();
    row_workload.check_final_state();
  }
}

}  // namespace tidemark::simulation
