#include "simulation/scenario.h"

#include <set>

#include "replication/vector.h"
#include "simulation/acceptor_workload.h"
#include "simulation/fault_injector.h"
#include "simulation/seal_workload.h"
#include "simulation/workload.h"

namespace tidemark::simulation {
using std::chrono::seconds;

void check_digests(Cluster& cluster) {
  std::map<ShardId, std::set<uint64_t>> digests;
  for (const auto& [shard_id, assignment] : cluster.assignments) {
    for (const NodeId node_id : assignment.placement) {
      cluster.get_node(node_id).get_boot()->store->compute_digest(
          shard_id, {}, [&digests, shard_id = shard_id](const absl::StatusOr<storage::DigestResult>& result) {
            digests[shard_id].insert(result.value().digest);
          });
    }
  }
  cluster.simulator.run_for(std::chrono::milliseconds(200));
  for (const auto& [shard_id, assignment] : cluster.assignments) {
    if (digests[shard_id].size() != 1) throw Violation("P2: the replicas of shard {} differ", to_underlying(shard_id));
  }
}

namespace {

// A jump that skips an applied entry is repaired, but reads may be stale meanwhile. Only `tidemark recover` may cause
// it.
void check_no_fork(Cluster& cluster) {
  for (const auto& node : cluster.nodes) {
    for (const replication::proto::CopyReport& report : node->get_boot()->host->get_copy_reports()) {
      const uint64_t fork_count = std::ranges::max(replication::make_vector(report.fork_counts()));
      if (report.recoveries().empty() && fork_count > 0) {
        throw Violation("a stream of shard {} has forked: fork_count={}", report.shard_id(), fork_count);
      }
    }
  }
}

std::string describe_unready_clocks(const Cluster& cluster) {
  std::string description;
  for (const auto& node : cluster.nodes) {
    if (node->get_boot()->synchronizer->get_status().is_ready) continue;
    description += fmt::format("\n  the clock of node {} is not ready", to_underlying(node->get_id()));
  }
  return description;
}

// Shows in the coverage report that intact replicas took snapshots.
void record_snapshots(Cluster& cluster) {
  for (const auto& node : cluster.nodes) {
    for (const replication::ReplicaStatus& status : node->get_boot()->host->get_replica_statuses()) {
      if (status.is_founder && status.snapshot_bytes > 0) cluster.simulator.record_event("snapshot past the log cap");
    }
  }
}

// Tombstones must not accumulate: on an idle cluster every purge horizon passes the last write.
void check_purging(Cluster& cluster) {
  const ClockMicros now_micros = cluster.nodes.front()->get_boot()->clock.read_clock().value();
  const auto has_purged = [&] {
    return std::all_of(cluster.nodes.begin(), cluster.nodes.end(), [&](const auto& node) {
      const auto statuses = node->get_boot()->host->get_replica_statuses();
      return std::all_of(statuses.begin(), statuses.end(),
                         [&](const auto& status) { return status.purge_horizon > now_micros; });
    });
  };
  if (!cluster.simulator.run_until(has_purged, seconds(30))) throw Violation("the purge horizon does not advance");
}

}  // namespace

void check_convergence(Cluster& cluster) {
  const auto has_converged = [&cluster] {
    return cluster.find_divergence().empty() && describe_unready_clocks(cluster).empty();
  };
  if (!cluster.simulator.run_until(has_converged, seconds(30))) {
    throw Violation("P2: no convergence within 30 s:{}{}", cluster.find_divergence(), describe_unready_clocks(cluster));
  }
}

void check_lifecycle_journals(Cluster& cluster) {
  for (const auto& node : cluster.nodes) {
    TableLifecycle& lifecycle = *node->get_boot()->lifecycle;
    std::optional<std::vector<std::string>> problems;
    lifecycle.find_problems([&](std::vector<std::string> result) { problems = std::move(result); });
    const auto is_settled = [&] { return problems && !lifecycle.has_unfinished_intent(); };
    if (!cluster.simulator.run_until(is_settled, seconds(30))) {
      throw Violation("P3: node {} has an unfinished intent", to_underlying(node->get_id()));
    }
    if (!problems->empty()) throw Violation("P3: node {}: {}", to_underlying(node->get_id()), problems->front());
  }
}

namespace {

void run_workloads(Simulator& simulator, bool has_seals) {
  Cluster cluster(simulator, draw_cluster_options(simulator));
  RowWorkload row_workload(cluster);
  AcceptorWorkload acceptor_workload(cluster);
  FaultInjector fault_injector(cluster);
  const auto seal_workload = has_seals ? std::make_unique<SealWorkload>(cluster, /*isolates_origins=*/true) : nullptr;
  cluster.start_nodes();
  check_convergence(cluster);

  row_workload.set_running(true);
  acceptor_workload.set_running(true);
  if (seal_workload) seal_workload->set_running(true);
  fault_injector.inject_faults(simulator.draw_duration(seconds(5), seconds(40)));
  fault_injector.heal_cluster();
  row_workload.set_running(false);
  if (seal_workload) seal_workload->set_running(false);
  check_convergence(cluster);
  // Messages that were delayed before the heal are still arriving.
  simulator.run_for(seconds(11));
  check_convergence(cluster);
  check_digests(cluster);
  check_lifecycle_journals(cluster);
  check_no_fork(cluster);
  record_snapshots(cluster);
  if (seal_workload) seal_workload->check_final_state();
  row_workload.check_final_state();
  if (simulator.draw_chance(0.25)) {
    check_purging(cluster);
    check_digests(cluster);
    row_workload.check_final_state();
  }
}

}  // namespace

void run_replication_scenario(Simulator& simulator) { run_workloads(simulator, /*has_seals=*/false); }

void run_seal_scenario(Simulator& simulator) { run_workloads(simulator, /*has_seals=*/true); }

}  // namespace tidemark::simulation
