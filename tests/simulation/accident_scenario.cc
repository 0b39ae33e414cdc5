#include "simulation/accident_scenario.h"

#include <absl/strings/match.h>

#include "replication/vector.h"
#include "simulation/acceptor_workload.h"
#include "simulation/fault_injector.h"
#include "simulation/key_ledger.h"
#include "simulation/recovery_operator.h"
#include "simulation/scenario.h"
#include "simulation/workload.h"

namespace tidemark::simulation {
namespace {

using std::chrono::seconds;

class AccidentScenario {
 public:
  explicit AccidentScenario(Simulator& simulator) : simulator_(simulator) {
    for (const auto& node : cluster_.nodes) {
      node->on_old_disk = [this, node_id = node->get_id()](const std::string& reason) {
        if (!victim_ids_.contains(node_id))
          throw Violation("node {} distrusts an intact disk: {}", to_underlying(node_id), reason);
      };
    }
  }

  void run_scenario() {
    cluster_.start_nodes();
    check_convergence(cluster_);
    ledger_.set_running(true);
    set_checking_answers(true);
    simulator_.draw_chance(0.2) ? unmount_all_disks() : replace_disks_in_two_regions();
    return_some_disks();
    // A recovery may give up acknowledged writes, so it starts after the last checked answer.
    set_checking_answers(false);
    simulator_.run_for(seconds(21));
    if (simulator_.draw_chance(0.5)) recover_carelessly();
    return_some_disks();
    ledger_.set_running(false);
    recover_until_converged();
    check_digests(cluster_);
    check_availability();
    check_forks_are_merged();
    ledger_.check_keys_are_visible();
  }

 private:
  void set_checking_answers(bool is_checking) {
    row_workload_.set_running(is_checking);
    acceptor_workload_.set_running(is_checking);
  }

  void change_disks(const std::function<void()>& change) {
    ledger_.audit_copies(change);
    fault_injector_.inject_faults(simulator_.draw_duration({}, seconds(8)));
    fault_injector_.heal_cluster();
  }

  // Keeps the node's disk for a later return.
  void replace_disk(Node& node, const std::string& kind, std::optional<Disk> disk) {
    simulator_.record_event(kind, fmt::format("node {}", to_underlying(node.get_id())));
    victim_ids_.insert(node.get_id());
    node.crash_node(simulator_.draw_chance(0.5));
    unmounted_disks_[node.get_id()] = std::move(node.get_disk());
    const Disk& original = unmounted_disks_.at(node.get_id());
    if (disk) return node.restore_disk(*std::move(disk));
    node.restore_disk({.assignments = original.assignments, .record = original.record});
    node.erase_disk();
  }

  void unmount_all_disks() {
    simulator_.run_for(seconds(3));
    change_disks([this] {
      for (const auto& node : cluster_.nodes) replace_disk(*node, "missing disk", std::nullopt);
    });
  }

  // If all three replicas of a shard went back in time, nothing could tell.
  void replace_disks_in_two_regions() {
    const size_t spared_region = simulator_.draw_index(kReplicaCount);
    std::map<NodeId, Disk> old_disks;
    for (const auto& node : cluster_.nodes) {
      simulator_.run_for(simulator_.draw_duration({}, seconds(1)));
      old_disks[node->get_id()] = node->copy_disk();
    }
    simulator_.run_for(seconds(4));
    for (const auto& node : cluster_.nodes) {
      if (get_region(node->get_id()) == spared_region || simulator_.draw_chance(0.2)) continue;
      change_disks([&] {
        if (simulator_.draw_chance(0.5)) return replace_disk(*node, "missing disk", std::nullopt);
        if (simulator_.draw_chance(0.6))
          return replace_disk(*node, "old disk", std::move(old_disks.at(node->get_id())));
        replace_disk(*node, "cloned disk", node->copy_disk());
      });
    }
    // The spared region logs the marks of the disks that are about to be unmounted.
    simulator_.run_for(seconds(4));
  }

  void return_some_disks() {
    for (size_t attempt_index = 0; attempt_index < cluster_.nodes.size(); ++attempt_index) {
      Node& node = cluster_.draw_node();
      auto disk = unmounted_disks_.extract(node.get_id());
      if (disk.empty()) continue;
      change_disks([&] {
        simulator_.record_event("disk returns", fmt::format("node {}", to_underlying(node.get_id())));
        node.crash_node(simulator_.draw_chance(0.5));
        node.restore_disk(std::move(disk.mapped()));
      });
    }
  }

  // With `discards_frozen_copies`, the operator first exports the copies that cannot be merged.
  void recover_shards(double loss_probability, bool discards_frozen_copies = false) {
    for (const auto& [shard_id, assignment] : cluster_.assignments) {
      auto plan = plan_recovery(cluster_, shard_id);
      if (plan && discards_frozen_copies && !plan->frozen_copies().empty()) {
        replication::ExcludedCopies excluded;
        for (const replication::proto::FrozenCopy& copy : plan->frozen_copies()) {
          check_freezing_cause(shard_id, copy);
          simulator_.record_event("export: " + copy.reason());
          ledger_.export_copy(NodeId{copy.node_id()}, shard_id);
          excluded.freezing_reasons[copy.node_id()] = copy.reason();
          excluded.exported_node_ids.insert(copy.node_id());
        }
        plan = plan_recovery(cluster_, shard_id, excluded);
      }
      if (plan) apply_plan(cluster_, *plan, loss_probability);
    }
  }

  // No replica moves and no table file is damaged here, so only a purge can prevent a merge: of a tombstone that a
  // copy may lack because it ends before the horizon, or because a recovery has given up writes before that.
  void check_freezing_cause(ShardId shard_id, const replication::proto::FrozenCopy& frozen_copy) const {
    ClockMicros purge_horizon = 0;
    ClockMicros complete_micros = std::numeric_limits<ClockMicros>::max();
    bool has_recovery = false;
    for (const auto& report : collect_reports(cluster_, shard_id)) {
      if (!report.is_joined()) continue;
      purge_horizon = std::max(purge_horizon, report.purge_horizon());
      complete_micros = std::min(complete_micros, report.closed_micros());
      has_recovery |= !report.recoveries().empty();
      for (const auto& recovery : report.recoveries())
        complete_micros = std::min(complete_micros, recovery.complete_through_micros());
    }
    // Without a recovery, the copies conflict because the shard was founded again.
    if (!has_recovery) complete_micros = 0;
    if (absl::StrContains(frozen_copy.reason(), "purged tombstones") && purge_horizon > complete_micros) return;
    throw Violation(
        "the copy of shard {} on node {} is frozen without a cause: {}; purge_horizon={} complete_micros={}",
        to_underlying(shard_id), frozen_copy.node_id(), frozen_copy.reason(), purge_horizon, complete_micros);
  }

  // Leaves a node out, and is interrupted.
  void recover_carelessly() {
    cluster_.draw_node().crash_node(true);
    recover_shards(simulator_.draw_chance(0.3) ? 0.3 : 0);
    fault_injector_.inject_faults(simulator_.draw_duration({}, seconds(10)));
    fault_injector_.heal_cluster();
  }

  // A copy turns out to conflict only once two replicas vote, and one recovery keeps one copy per region.
  void recover_until_converged() {
    for (int round = 0; round < 3; ++round) {
      if (simulator_.run_until([this] { return cluster_.find_divergence().empty(); }, seconds(20))) break;
      recover_shards(0, /*discards_frozen_copies=*/true);
    }
    check_convergence(cluster_);
    // Messages that were delayed before the heal are still arriving.
    simulator_.run_for(seconds(11));
    check_convergence(cluster_);
  }

  // Unequal fork counts would prevent purging for ever.
  void check_forks_are_merged() const {
    for (const auto& [shard_id, assignment] : cluster_.assignments) {
      std::set<replication::Vector> fork_counts;
      for (const auto& report : collect_reports(cluster_, shard_id)) {
        fork_counts.insert(replication::make_vector(report.fork_counts()));
      }
      if (fork_counts.size() != 1) throw Violation("shard {} has an unmerged fork", to_underlying(shard_id));
    }
  }

  void check_availability() {
    for (const auto& node : cluster_.nodes) {
      for (const auto& [shard_id, assignment] : cluster_.assignments) {
        node->get_boot()->host->read_rows(
            shard_id, replication::ReadLevel::kStrong, {}, [node_id = node->get_id()](const auto& result) {
              if (result.outcome != replication::Outcome::kSuccess)
                throw Violation("node {} cannot read after the recovery", to_underlying(node_id));
            });
      }
    }
    simulator_.run_for(seconds(3));
  }

  Simulator& simulator_;
  Cluster cluster_{simulator_, draw_cluster_options(simulator_)};
  RowWorkload row_workload_{cluster_};
  AcceptorWorkload acceptor_workload_{cluster_};
  KeyLedger ledger_{cluster_};
  FaultInjector fault_injector_{cluster_, /*keeps_disks=*/true};
  std::set<NodeId> victim_ids_;
  std::map<NodeId, Disk> unmounted_disks_;
};

}  // namespace

void run_accident_scenario(Simulator& simulator) { AccidentScenario(simulator).run_scenario(); }

}  // namespace tidemark::simulation
