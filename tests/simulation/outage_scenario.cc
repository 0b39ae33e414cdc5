#include "simulation/outage_scenario.h"

#include "simulation/acceptor_workload.h"
#include "simulation/fault_injector.h"
#include "simulation/scenario.h"
#include "simulation/seal_workload.h"
#include "simulation/workload.h"

namespace tidemark::simulation {
namespace {

using std::chrono::seconds;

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

}  // namespace

void run_outage_scenario(Simulator& simulator) {
  ClusterOptions options = draw_cluster_options(simulator);
  options.node.replication.log_cap_bytes = 16 << 10;
  options.node.replication.min_eviction_delay = simulator.draw_duration(seconds(2), seconds(6));
  Cluster cluster(simulator, options);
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
