#include "simulation/lost_votes_scenario.h"

#include "simulation/catalog_workload.h"
#include "simulation/repair_services.h"
#include "simulation/scenario.h"

namespace tidemark::simulation {
namespace {

using std::chrono::seconds;

constexpr ShardId kShardId{};

void damage_acceptor_store(Node& node) {
  const storage::KeyRange bounds = storage::get_store_range(kShardId, kAcceptorStore);
  for (int attempt = 0; attempt < 500; ++attempt) {
    node.get_boot()->store->lose_block(kShardId, 1, [&](const storage::KeyRange& range) {
      return range.start >= bounds.start && range.end <= bounds.end;
    });
  }
}

void run_workload(Cluster& cluster, CatalogWorkload& workload) {
  workload.set_running(true);
  cluster.simulator.run_for(cluster.simulator.draw_duration(seconds(2), seconds(8)));
  workload.set_running(false);
  cluster.simulator.run_for(seconds(10));
}

}  // namespace

void run_lost_votes_scenario(Simulator& simulator) {
  ClusterOptions options = draw_cluster_options(simulator);
  options.shard_count = 1;
  Cluster cluster(simulator, options);
  CatalogWorkload workload(cluster);
  const RepairServices repair_services(cluster);
  cluster.start_nodes();
  check_convergence(cluster);
  replication::Placement node_ids = cluster.assignments.at(kShardId).placement;
  std::rotate(node_ids.begin(), node_ids.begin() + simulator.draw_index(kReplicaCount), node_ids.end());
  const auto [absent_id, damaged_id, erased_id] = node_ids;

  cluster.get_node(absent_id).crash_node(/*loses_power=*/false);
  run_workload(cluster, workload);
  cluster.start_nodes();
  check_convergence(cluster);

  cluster.get_node(erased_id).crash_node(/*loses_power=*/true);
  cluster.get_node(erased_id).erase_disk();
  damage_acceptor_store(cluster.get_node(damaged_id));
  cluster.start_nodes();
  check_repair(cluster);

  run_workload(cluster, workload);
  simulator.run_for(seconds(20));
  check_convergence(cluster);
  workload.check_final_state();
}

}  // namespace tidemark::simulation
