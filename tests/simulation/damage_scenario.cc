#include "simulation/damage_scenario.h"

#include "replication/messages.h"
#include "replication/replica/log_writer.h"
#include "simulation/fault_injector.h"
#include "simulation/log_damage.h"
#include "simulation/recovery_operator.h"
#include "simulation/repair_services.h"
#include "simulation/scenario.h"
#include "simulation/seal_workload.h"
#include "simulation/slow_faults.h"
#include "simulation/workload.h"
#include "storage/log/log_recovery.h"

namespace tidemark::simulation {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

bool has_unindexed_gap(storage::FileSystem& files, const std::string& directory) {
  storage::LogControlFile control_file(files, directory);
  const storage::LogControl control = storage::scan_log(files, directory, control_file).value().control;
  LogChunk chunk;
  for (const storage::Segment& segment : control.segments) {
    storage::read_segment(files, directory, control.disk_id, segment, SIZE_MAX, chunk).IgnoreError();
  }
  return std::ranges::any_of(chunk.gaps, [&](LogGap& gap) {
    return storage::read_gap_index(files, directory, control, gap).ok() && !gap.is_index_complete;
  });
}

class DamageInjector {
 public:
  explicit DamageInjector(Cluster& cluster) : cluster_(cluster), simulator_(cluster.simulator) {}

  // Until `end_time`, in the background. Either each key keeps one intact copy, or each shard two.
  void damage_stores(Duration end_time, Duration max_gap, bool damages_all_replicas) {
    if (simulator_.get_time() >= end_time) return;
    simulator_.schedule_event(simulator_.draw_duration({}, max_gap),
                              [=, this] { damage_stores(end_time, max_gap, damages_all_replicas); });
    Node& node = cluster_.draw_node();
    if (node.get_boot() == nullptr) return;
    if (simulator_.draw_chance(0.3)) {
      simulator_.record_event("read errors", fmt::format("node {}", to_underlying(node.get_id())));
      node.get_boot()->store->fail_reads(simulator_.draw_index(10));
      return node.get_files().fail_reads(simulator_.draw_index(20));
    }
    const ShardId shard_id = cluster_.draw_shard();
    node.get_boot()->store->lose_block(shard_id, 1 + simulator_.draw_index(8), [&](const auto& range) {
      const auto damaged_count = std::count_if(cluster_.nodes.begin(), cluster_.nodes.end(), [&](const auto& other) {
        const auto ranges = get_damaged_ranges(*other);
        return other.get() != &node && ranges &&
               ranges->overlaps_range(damages_all_replicas ? range : storage::get_shard_range(shard_id));
      });
      if (damaged_count > (damages_all_replicas ? 1 : 0)) return false;
      simulator_.record_event(damaged_count == 0 ? "lost block" : "lost block on a second replica",
                              fmt::format("node {}", to_underlying(node.get_id())));
      return true;
    });
  }

  void end_read_errors() {
    for (const auto& node : cluster_.nodes) {
      node->get_files().fail_reads(0);
      if (node->get_boot() != nullptr) node->get_boot()->store->fail_reads(0);
    }
  }

  // Crashes the node and damages some records. Each entry is damaged on at most `max_copy_count` nodes.
  void damage_logs(Node& node, size_t max_copy_count) {
    node.crash_node(simulator_.draw_chance(0.5));
    node.get_files().fail_reads(0);
    for (size_t count = 1 + simulator_.draw_index(3); count > 0; --count) {
      damage_record(node, cluster_.options.node.log.directory, [&](const std::vector<LogBatch>& batches) {
        return try_counting_entries(node.get_id(), batches, max_copy_count);
      });
    }
    has_made_unindexed_gap_ |= has_unindexed_gap(node.get_files(), cluster_.options.node.log.directory);
    if (simulator_.draw_chance(0.3)) damage_record(node, "/journal", [](const std::vector<LogBatch>&) { return true; });
  }

  // Crashes all nodes and damages every copy of a recent entry, unless one lies in the last group of its log.
  // Returns whether it damaged any.
  bool try_damaging_all_copies() {
    std::map<EntryId, std::set<std::pair<size_t, LogPosition>>> copies;  // Node indexes and batch positions.
    std::set<EntryId> unsealed_ids;
    for (size_t index = 0; index < cluster_.nodes.size(); ++index) {
      Node& node = *cluster_.nodes[index];
      node.crash_node(simulator_.draw_chance(0.5));
      bool is_sealed = false;
      const std::vector<LogBatch> batches = read_intact_batches(node, cluster_.options.node.log.directory);
      for (auto batch = batches.rbegin(); batch != batches.rend(); ++batch) {
        std::ignore = replication::visit_records(batch->data, [&](const replication::ShardRecord& record) {
          replication::EntryId entry;
          if (!is_entry_record(record.type) || !decode_body(record.body, entry)) return true;
          const EntryId entry_id{record.shard_id, entry.stream, entry.sequence};
          copies[entry_id].emplace(index, batch->position);
          if (!is_sealed) unsealed_ids.insert(entry_id);
          return true;
        });
        is_sealed |= batch->position % storage::kBlockBytes == 0;
      }
    }
    auto copy = copies.upper_bound({cluster_.draw_shard(), simulator_.draw_index(kReplicaCount), UINT64_MAX});
    for (size_t age = 1 + simulator_.draw_index(3); age > 0 && copy != copies.begin(); --age) --copy;
    if (copy == copies.end() || unsealed_ids.contains(copy->first)) return false;
    for (const auto& [index, position] : copy->second) {
      damage_batch(*cluster_.nodes[index], cluster_.options.node.log.directory, position, DamageKind::kFlippedByte);
    }
    simulator_.record_event("damaged every copy of an entry");
    return true;
  }

  [[nodiscard]] bool has_made_unindexed_gap() const { return has_made_unindexed_gap_; }

 private:
  using EntryId = std::tuple<ShardId, RegionIndex, replication::Sequence>;

  bool try_counting_entries(NodeId node_id, const std::vector<LogBatch>& batches, size_t max_copy_count) {
    auto damaged_node_ids = damaged_node_ids_;
    const auto count_entry = [&](const replication::ShardRecord& record) {
      replication::Entry entry;
      if (!is_entry_record(record.type) || !decode_body(record.body, entry)) return true;
      std::set<NodeId>& node_ids = damaged_node_ids[{record.shard_id, entry.stream, entry.sequence}];
      node_ids.insert(node_id);
      return node_ids.size() <= max_copy_count;
    };
    for (const LogBatch& batch : batches) {
      if (!replication::visit_records(batch.data, count_entry)) return false;
    }
    damaged_node_ids_ = std::move(damaged_node_ids);
    return true;
  }

  // `is_permitted` receives the batches that would be lost.
  void damage_record(Node& node, const std::string& directory,
                     const std::function<bool(const std::vector<LogBatch>&)>& is_permitted) {
    std::vector<LogBatch> batches = read_intact_batches(node, directory);
    // Damage to the last groups looks like a torn write, which makes the disk an old copy.
    for (int group_count = 0; !batches.empty() && group_count < 2; batches.pop_back()) {
      group_count += static_cast<int>(batches.back().position % storage::kBlockBytes == 0);
    }
    if (batches.empty()) return;
    const size_t age = simulator_.draw_index(std::min(batches.size(), size_t{2} << simulator_.draw_index(8)));
    const LogPosition position = batches[batches.size() - 1 - age].position;
    const bool is_unreadable = position % storage::kBlockBytes == 0 && simulator_.draw_chance(0.5);
    std::erase_if(batches, [&](const LogBatch& batch) {
      return batch.position < position || batch.position > position + (is_unreadable ? storage::kBlockBytes - 1 : 0);
    });
    if (!is_permitted(batches)) return;
    damage_batch(node, directory, position, is_unreadable ? DamageKind::kUnreadableBlock : DamageKind::kFlippedByte);
    simulator_.record_event("damaged record in " + directory, fmt::format("node {}", to_underlying(node.get_id())));
  }

  Cluster& cluster_;
  Simulator& simulator_;
  std::map<EntryId, std::set<NodeId>> damaged_node_ids_;
  bool has_made_unindexed_gap_ = false;
};

// The plans for the shards that wait because damaged logs may have held their only copies of a write.
std::vector<replication::proto::RecoveryPlan> list_loss_plans(const Cluster& cluster) {
  std::vector<replication::proto::RecoveryPlan> plans;
  for (const auto& [shard_id, assignment] : cluster.assignments) {
    const auto plan = plan_recovery(cluster, shard_id);
    if (plan && plan->may_lack_writes()) plans.push_back(*plan);
  }
  return plans;
}

// An origin loses entries that it has sent to only one peer. Returns that peer, or null if the origin does not run.
Node* lose_unsynced_tail(Cluster& cluster) {
  Simulator& simulator = cluster.simulator;
  replication::Placement node_ids = cluster.assignments.at(cluster.draw_shard()).placement;
  std::rotate(node_ids.begin(), node_ids.begin() + simulator.draw_index(kReplicaCount), node_ids.end());
  const auto [origin_id, recipient_id, other_id] = node_ids;
  if (cluster.get_node(origin_id).get_boot() == nullptr) return nullptr;
  simulator.run_for(simulator.draw_duration({}, seconds(1)));
  slow_down_disk(cluster, origin_id, seconds(10));
  for (const auto& node : cluster.nodes) {
    if (node->get_id() != other_id) cluster.network.set_blocked(node->get_id(), other_id, true);
  }
  simulator.run_for(simulator.draw_duration(milliseconds(100), seconds(1)));
  cluster.get_node(origin_id).crash_node(simulator.draw_chance(0.7));
  if (simulator.draw_chance(0.5)) cluster.get_node(other_id).crash_node(/*loses_power=*/true);
  cluster.network.unblock_all();
  simulator.record_event("lost tail", fmt::format("node {}", to_underlying(origin_id)));
  return &cluster.get_node(recipient_id);
}

void run_workloads(Simulator& simulator, bool has_seals) {
  Cluster cluster(simulator, draw_cluster_options(simulator));
  RowWorkload workload(cluster);
  FaultInjector fault_injector(cluster, /*keeps_disks=*/true);
  const RepairServices repair_services(cluster);
  DamageInjector damage_injector(cluster);
  const auto seal_workload = has_seals ? std::make_unique<SealWorkload>(cluster, /*isolates_origins=*/false) : nullptr;
  // Two damaged replicas cannot repair each other if a third needs a snapshot of them.
  const bool retains_log = cluster.options.node.replication.log_cap_bytes > (1 << 20);
  cluster.start_nodes();
  check_convergence(cluster);

  for (size_t round_count = 1 + simulator.draw_index(3); round_count > 0; --round_count) {
    const Duration duration = simulator.draw_duration(seconds(2), seconds(15));
    const Duration max_gap = simulator.draw_duration(milliseconds(300), seconds(3));
    workload.set_running(true);
    if (seal_workload) seal_workload->set_running(true);
    // Other faults leave a write with two copies, so two copies are damaged only without them.
    switch (simulator.draw_index(5)) {
      case 0:
        for (const auto& node : cluster.nodes) damage_injector.damage_logs(*node, 2);
        for (const auto& node : cluster.nodes) node->start_node();
        fault_injector.inject_faults(duration);
        break;
      case 1:
        fault_injector.inject_faults(duration);
        damage_injector.damage_logs(cluster.draw_node(), 1);
        fault_injector.inject_faults(duration);
        break;
      case 2:
        damage_injector.damage_stores(simulator.get_time() + duration, max_gap, retains_log);
        simulator.run_for(duration);
        break;
      case 3:
        if (Node* recipient = lose_unsynced_tail(cluster)) damage_injector.damage_logs(*recipient, 1);
        fault_injector.inject_faults(duration);
        break;
      default:
        damage_injector.damage_stores(simulator.get_time() + duration, max_gap, false);
        fault_injector.inject_faults(duration);
    }
    damage_injector.end_read_errors();
    fault_injector.heal_cluster();
    workload.set_running(false);
    if (seal_workload) seal_workload->set_running(false);
    // Messages that were delayed before the heal are still arriving.
    simulator.run_for(seconds(11));
    // Only an unindexed gap makes replicas wait although every entry has an intact copy. They must still lose nothing.
    if (damage_injector.has_made_unindexed_gap()) {
      for (const auto& plan : list_loss_plans(cluster)) apply_plan(cluster, plan);
    }
    check_repair(cluster);
    check_convergence(cluster);
  }
  if (seal_workload) seal_workload->check_final_state();
  if (simulator.draw_chance(0.3)) {
    workload.check_final_state();
    workload.set_running(true);
    simulator.run_for(simulator.draw_duration(milliseconds(100), seconds(3)));
    workload.set_running(false);
    const bool is_entry_lost = damage_injector.try_damaging_all_copies();
    cluster.start_nodes();
    simulator.run_for(seconds(20));
    // Either the loss is reported, or no acknowledged write is lost.
    if (is_entry_lost && !list_loss_plans(cluster).empty()) return simulator.record_event("loss reported");
    check_convergence(cluster);
  }
  check_digests(cluster);
  check_lifecycle_journals(cluster);
  workload.check_final_state();
}

}  // namespace

void run_damage_scenario(Simulator& simulator) { run_workloads(simulator, /*has_seals=*/false); }

void run_seal_damage_scenario(Simulator& simulator) { run_workloads(simulator, /*has_seals=*/true); }

}  // namespace tidemark::simulation
