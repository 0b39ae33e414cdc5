#include "simulation/fault_injector.h"

#include "simulation/recovery_operator.h"
#include "simulation/slow_faults.h"

namespace tidemark::simulation {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr uint64_t kUnlimitedBytes = uint64_t{1} << 40;

}  // namespace

FaultInjector::FaultInjector(Cluster& cluster, bool keeps_disks) : cluster_(cluster), simulator_(cluster.simulator) {
  for (const Fault fault : {&FaultInjector::crash_node, &FaultInjector::crash_node, &FaultInjector::crash_all_nodes,
                            &FaultInjector::pause_node, &FaultInjector::isolate_node, &FaultInjector::block_link,
                            &FaultInjector::reset_links, &FaultInjector::degrade_network, &FaultInjector::fill_disk,
                            &FaultInjector::stall_store, &FaultInjector::fail_sync, &FaultInjector::step_wall_clock,
                            &FaultInjector::reboot_node}) {
    if (simulator_.draw_chance(0.5)) faults_.push_back(fault);
  }
  faults_.push_back(&FaultInjector::restart_nodes);
  if (keeps_disks) return;
  for (const Fault fault :
       {&FaultInjector::erase_disk, &FaultInjector::erase_disk, &FaultInjector::corrupt_log,
        &FaultInjector::restore_disk, &FaultInjector::restore_disk, &FaultInjector::recover_without_node,
        &FaultInjector::move_replica, &FaultInjector::move_replica}) {
    if (simulator_.draw_chance(0.5)) faults_.push_back(fault);
  }
  if (simulator_.draw_chance(0.3)) {
    faults_.insert(faults_.end(), 4, &FaultInjector::move_replica);
    faults_.insert(faults_.end(), 2, &FaultInjector::erase_disk);
  }
  faults_.push_back(&FaultInjector::copy_disk);
  for (const auto& node : cluster.nodes) {
    node->on_old_disk = node->on_lost_disk = [this, node_id = node->get_id()](const std::string& reason) {
      if (node_id != damaged_node_id_) {
        throw Violation("node {} discarded an intact disk: {}", to_underlying(node_id), reason);
      }
      is_damage_latent_ = false;
    };
  }
}

void FaultInjector::inject_faults(Duration duration) {
  const SlowFaultInjector slow_faults(cluster_);
  const Duration max_gap = simulator_.draw_duration(milliseconds(200), seconds(3));
  for (const Duration end_time = simulator_.get_time() + duration; simulator_.get_time() < end_time;) {
    (this->*faults_[simulator_.draw_index(faults_.size())])();
    simulator_.run_for(simulator_.draw_duration({}, simulator_.draw_chance(0.2) ? milliseconds(100) : max_gap));
  }
}

void FaultInjector::heal_cluster() {
  simulator_.record_event("heal");
  ++heal_count_;
  cluster_.network.faults = {};
  cluster_.network.unblock_all();
  for (const auto& node : cluster_.nodes) {
    node->get_files().set_capacity(kUnlimitedBytes);
    node->get_files().cancel_sync_failure();
    node->set_paused(false);
    if (Boot* boot = node->get_boot()) boot->store->set_overloaded(false);
  }
  restart_nodes();
  if (!damaged_node_id_) return;
  for (const Duration delay : {seconds(4), seconds(12), seconds(20)}) {
    simulator_.schedule_event(delay, [this] { recover_shards(); });
  }
}

void FaultInjector::recover_shards() {
  for (const auto& node : cluster_.nodes) {
    const bool has_reported = node->is_responsive() && node->get_boot()->is_log_replayed;
    if (!has_reported && !node->is_retired && node->get_id() != damaged_node_id_) return;
  }
  for (const auto& [shard_id, assignment] : cluster_.assignments) {
    const auto reports = collect_reports(cluster_, shard_id);
    const bool is_waiting = std::any_of(reports.begin(), reports.end(), [](const auto& report) {
      const auto phase = static_cast<replication::ReplicaPhase>(report.phase());
      return phase == replication::ReplicaPhase::kVerifying || phase == replication::ReplicaPhase::kResynchronizing;
    });
    const auto plan = is_waiting ? plan_recovery(cluster_, shard_id) : std::nullopt;
    if (!plan) continue;
    if (plan->may_lack_writes())
      throw Violation("P1: one lost disk leaves the plan {}{}", plan->ShortDebugString(), cluster_.find_divergence());
    apply_plan(cluster_, *plan);
    ReturningCopy copy{.shard_id = shard_id, .recovery_generation = plan->recovery().generation()};
    for (const auto& report : reports) {
      if (std::ranges::count(plan->kept_node_ids(), report.holder().node_id()) != 0)
        replication::raise_vector(copy.kept_entries, replication::make_vector(report.logged()));
    }
    for (const uint32_t node_id : plan->absent_node_ids()) discard_returning_copy(copy, node_id);
    for (const auto& report : reports) {
      if (static_cast<replication::ReplicaPhase>(report.phase()) == replication::ReplicaPhase::kOutdated)
        discard_returning_copy(copy, report.holder().node_id());
    }
  }
}

// An absent or outdated copy cannot know that its unconfirmed entries were never acknowledged, so it keeps them for the
// operator. The workloads show if one was. Any other conflicting copy stays, and fails the check of convergence.
void FaultInjector::discard_returning_copy(const ReturningCopy& copy, uint32_t node_id) {
  simulator_.schedule_event(seconds(1), [this, copy, node_id] {
    for (const auto& report : collect_reports(cluster_, copy.shard_id)) {
      if (report.holder().node_id() != node_id) continue;
      if (report.is_joined() && report.holder().generation() >= copy.recovery_generation) return;
      if (static_cast<replication::ReplicaPhase>(report.phase()) != replication::ReplicaPhase::kConflicting ||
          replication::covers_vector(copy.kept_entries, replication::make_vector(report.logged()))) {
        continue;
      }
      const auto plan = plan_recovery(cluster_, copy.shard_id, {{{node_id, "exported"}}, {node_id}});
      if (!plan || !plan->has_quorum() || !plan->holders().empty()) continue;
      simulator_.record_event("discard of a copy with unconfirmed entries");
      apply_plan(cluster_, *plan);
    }
    discard_returning_copy(copy, node_id);
  });
}

void FaultInjector::undo_later(Task undo) {
  const Duration delay = simulator_.draw_duration({}, simulator_.draw_chance(0.3) ? seconds(8) : seconds(1));
  simulator_.schedule_event(delay, [this, heal_count = heal_count_, undo = std::move(undo)]() mutable {
    if (heal_count == heal_count_) undo();
  });
}

void FaultInjector::record_fault(const std::string& kind, const Node& node) {
  simulator_.record_event(kind, fmt::format("node {}", to_underlying(node.get_id())));
  cluster_.fault_history.record_impairment(simulator_.get_time(), node.get_id());
}

void FaultInjector::record_crash(const Node& node) {
  cluster_.fault_history.record_crash(simulator_.get_time(), node.get_id());
}

void FaultInjector::record_network_fault() {
  for (const auto& node : cluster_.nodes)
    cluster_.fault_history.record_impairment(simulator_.get_time(), node->get_id());
}

void FaultInjector::crash_node() {
  Node& node = cluster_.draw_node();
  record_fault("crash", node);
  record_crash(node);
  node.crash_node(simulator_.draw_chance(0.7));
  undo_later([&node] { node.start_node(); });
}

void FaultInjector::reboot_node() {
  Node& node = cluster_.draw_node();
  record_fault("reboot", node);
  record_crash(node);
  node.shut_down_node();
  // The token must not vouch for this copy after the next boot.
  if (node.get_id() != damaged_node_id_ && simulator_.draw_chance(0.5)) disk_copies_[node.get_id()] = node.copy_disk();
  undo_later([&node] { node.start_node(); });
}

void FaultInjector::crash_all_nodes() {
  simulator_.record_event("power loss everywhere");
  for (const auto& node : cluster_.nodes) {
    record_crash(*node);
    node->crash_node(true);
    undo_later([&node] { node->start_node(); });
  }
}

// Also does what the process supervisor does after a failed sync.
void FaultInjector::restart_nodes() {
  for (const auto& node : cluster_.nodes) {
    if (node->get_boot() != nullptr && !node->get_boot()->log->get_failure().ok()) node->crash_node(false);
    node->start_node();
  }
}

void FaultInjector::pause_node() {
  Node& node = cluster_.draw_node();
  record_fault("pause", node);
  node.set_paused(true);
  undo_later([&node] { node.set_paused(false); });
}

void FaultInjector::isolate_node() {
  const Node& node = cluster_.draw_node();
  record_fault("isolate", node);
  const bool blocks_input = simulator_.draw_chance(0.8);
  const bool blocks_output = !blocks_input || simulator_.draw_chance(0.8);
  const bool spares_region = simulator_.draw_chance(0.5);
  const auto set_blocked = [=, this, node_id = node.get_id()](bool is_blocked) {
    for (const auto& peer : cluster_.nodes) {
      if (spares_region && get_region(peer->get_id()) == get_region(node_id)) continue;
      if (blocks_input) cluster_.network.set_blocked(peer->get_id(), node_id, is_blocked);
      if (blocks_output) cluster_.network.set_blocked(node_id, peer->get_id(), is_blocked);
    }
  };
  set_blocked(true);
  undo_later([set_blocked] { set_blocked(false); });
}

void FaultInjector::block_link() {
  const NodeId sender_id = cluster_.draw_node().get_id();
  const NodeId recipient_id = cluster_.draw_node().get_id();
  simulator_.record_event("block link", fmt::format("{} to {}", to_underlying(sender_id), to_underlying(recipient_id)));
  for (const NodeId node_id : {sender_id, recipient_id})
    cluster_.fault_history.record_impairment(simulator_.get_time(), node_id);
  cluster_.network.set_blocked(sender_id, recipient_id, true);
  undo_later([=, this] { cluster_.network.set_blocked(sender_id, recipient_id, false); });
}

void FaultInjector::reset_links() {
  simulator_.record_event("reset links");
  record_network_fault();
  for (const auto& sender : cluster_.nodes) {
    for (const auto& recipient : cluster_.nodes) {
      if (sender == recipient || simulator_.draw_chance(0.5)) continue;
      cluster_.network.reset_link(sender->get_id(), recipient->get_id());
    }
  }
}

void FaultInjector::degrade_network() {
  simulator_.record_event("degrade network");
  record_network_fault();
  const auto draw_probability = [this] { return 0.01 * static_cast<double>(simulator_.draw_index(15)); };
  cluster_.network.faults = {draw_probability(), draw_probability(),
                             simulator_.draw_chance(0.3) ? seconds(10) : milliseconds(100)};
  undo_later([this] { cluster_.network.faults = {}; });
}

void FaultInjector::fill_disk() {
  Node& node = cluster_.draw_node();
  record_fault("fill disk", node);
  node.get_files().set_capacity(node.get_files().get_used_bytes());
  undo_later([&node] { node.get_files().set_capacity(kUnlimitedBytes); });
}

void FaultInjector::stall_store() {
  Node& node = cluster_.draw_node();
  record_fault("stall store", node);
  const auto set_overloaded = [&node](bool is_overloaded) {
    if (Boot* boot = node.get_boot()) boot->store->set_overloaded(is_overloaded);
  };
  set_overloaded(true);
  undo_later([set_overloaded] { set_overloaded(false); });
}

void FaultInjector::fail_sync() {
  Node& node = cluster_.draw_node();
  if (node.get_boot() == nullptr) return;
  record_fault("fail sync", node);
  record_crash(node);
  node.get_files().fail_next_sync();
  undo_later([this] { restart_nodes(); });
}

void FaultInjector::step_wall_clock() {
  // A cold start takes its time from the wall clocks, so a majority of them stays right.
  Node& node = *cluster_.nodes.front();
  simulator_.record_event("step wall clock", fmt::format("node {}", to_underlying(node.get_id())));
  const Duration max_error = simulator_.draw_chance(0.5) ? Duration(std::chrono::hours(1)) : milliseconds(200);
  node.wall_clock_error = simulator_.draw_duration(-max_error, max_error);
  cluster_.fault_history.record_wall_clock_step(simulator_.get_time(), node.wall_clock_error);
}

bool FaultInjector::begin_disk_loss(Node& node, const std::string& kind) {
  if (damaged_node_id_ && (is_damage_latent_ || !cluster_.is_fully_replicated())) return false;
  damaged_node_id_ = node.get_id();
  record_fault(kind, node);
  record_crash(node);
  node.crash_node(simulator_.draw_chance(0.7));
  return true;
}

void FaultInjector::erase_disk() {
  Node& node = cluster_.draw_node();
  if (!begin_disk_loss(node, "erase disk")) return;
  node.erase_disk();
  undo_later([&node] { node.start_node(); });
}

void FaultInjector::corrupt_log() {
  Node& node = cluster_.draw_node();
  const std::string& directory = cluster_.options.node.log.directory;
  if (!begin_disk_loss(node, "corrupt log")) return;
  const auto names = node.get_files().list_directory(directory);
  if (!names.ok() || names->empty()) return node.start_node();
  const std::string path = directory + "/" + (*names)[simulator_.draw_index(names->size())];
  is_damage_latent_ = true;
  if (simulator_.draw_chance(0.5)) {
    const uint64_t size_bytes =
        node.get_files().open_file(path, storage::OpenMode::kDirectRead).value()->get_size().value();
    // Half of the truncations leave an empty file.
    node.get_files().truncate_file(
        path, std::max<uint64_t>(simulator_.draw_index(2 * size_bytes + 1), size_bytes) - size_bytes);
  } else {
    node.get_files().remove_entry(path).IgnoreError();
  }
  node.start_node();
}

void FaultInjector::copy_disk() {
  Node& node = cluster_.draw_node();
  if (node.get_id() != damaged_node_id_) disk_copies_[node.get_id()] = node.copy_disk();
}

void FaultInjector::restore_disk() {
  if (disk_copies_.empty() || is_damage_latent_) return;
  auto copy = disk_copies_.extract(std::next(disk_copies_.begin(), simulator_.draw_index(disk_copies_.size())));
  Node& node = cluster_.get_node(copy.key());
  if (!begin_disk_loss(node, "restore disk")) return;
  node.restore_disk(std::move(copy.mapped()));
  is_damage_latent_ = true;
  node.start_node();
}

// The node's disk is intact, and returns after the recovery has fenced it.
void FaultInjector::recover_without_node() {
  Node& node = cluster_.draw_node();
  if (!begin_disk_loss(node, "give up node")) return;
  Node& restarted_node = cluster_.draw_node();
  record_crash(restarted_node);
  restarted_node.crash_node(true);
  restarted_node.start_node();
  simulator_.run_for(simulator_.draw_duration({}, seconds(3)));
  recover_shards();
  simulator_.run_for(seconds(1));
  undo_later([&node] { node.start_node(); });
}

void FaultInjector::move_replica() {
  if (cluster_.options.has_rebalancer) return;
  const ShardId shard_id = cluster_.draw_shard();
  const NodeId target_id = cluster_.draw_node().get_id();
  const RegionIndex region = get_region(target_id);
  const replication::ShardAssignment& assignment = cluster_.assignments.at(shard_id);
  if (assignment.get_assignee(region) == target_id) return;
  if (assignment.is_moving(region)) {
    // A move is redirected when its target is lost.
    Node& lost_node = cluster_.get_node(assignment.incoming[region]);
    if (!begin_disk_loss(lost_node, "lose move target")) return;
    undo_later([&lost_node] { lost_node.start_node(); });
  } else if (assignment.incoming != replication::Placement{}) {
    return;
  }
  cluster_.start_move(shard_id, target_id);
}

}  // namespace tidemark::simulation
