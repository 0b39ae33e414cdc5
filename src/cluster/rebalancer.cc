#include "cluster/rebalancer.h"

#include <absl/algorithm/container.h>

#include "cluster/racks.h"
#include "cluster/record_register.h"

namespace tidemark::cluster {
namespace {

constexpr Duration kRoundInterval = std::chrono::milliseconds(500);
// An update without a change finds a decided record whose proposer stopped before it could spread it.
constexpr size_t kMaxIdleRoundCount = 60;
constexpr uint64_t kMaxSmallReplicaBytes = uint64_t{2} << 20;
// Shards are hash ranges of similar size, so two predict the others.
constexpr size_t kMinSmallMoveCount = 2;
// Allows for the restart of the nodes that report a retained member.
constexpr Duration kRetentionTimeout = std::chrono::seconds(60);
constexpr Duration kDiskReportInterval = std::chrono::seconds(2);

// The nodes whose copies the replica's shard may still need.
std::vector<NodeId> list_retained_nodes(const replication::ReplicaStatus& status, bool is_move_target) {
  using enum replication::ReplicaPhase;
  const bool is_blocked = !is_move_target && (status.phase == kJoining || status.phase == kVerifying);
  std::vector<NodeId> node_ids = status.fenced_node_ids;
  if (is_blocked) absl::c_copy(status.awaited_node_ids, std::back_inserter(node_ids));
  return node_ids;
}

}  // namespace

void Rebalancer::start_rounds() {
  environment_.scheduler.schedule_task(kRoundInterval, [this] { start_rounds(); });
  const bool is_target = absl::c_any_of(environment_.membership.get_record().shards(), [this](const auto& shard) {
    return absl::c_linear_search(shard.incoming_ids(), to_underlying(environment_.node_id));
  });
  const bool has_down_member = absl::c_any_of(
      environment_.membership.get_record().members(),
      [this](const Member& member) { return !environment_.membership.is_live(NodeId{member.node_id()}); });
  if (is_target || has_down_member)
    environment_.visit_replica_statuses([this](const auto& statuses) { report_ready_moves(statuses); });
  if (const MonotonicTime now = environment_.scheduler.get_time(); has_down_member && now >= next_disk_report_time_) {
    next_disk_report_time_ = now + kDiskReportInterval;
    environment_.measure_disk_usage([this](DiskUsage usage) { report_disk_usage(usage); });
  }
  if (environment_.membership.is_disk_stalled()) report_stalled_disk();
  report_changed_rack();
  announcements_.observe_record(
      environment_.membership.get_record(), [this](NodeId node_id) { return environment_.membership.is_live(node_id); },
      environment_.scheduler.get_time());
  const bool is_coordinator = find_coordinator() == environment_.node_id;
  environment_.membership.set_polls_witnesses(is_coordinator);
  if (is_coordinator) return propose_step();
  down_times_.clear();
}

std::optional<NodeId> find_rebalance_coordinator(const Membership& membership, NodeId excluded_id) {
  for (const Member& member : membership.get_record().members()) {
    const NodeId node_id{member.node_id()};
    if (member.state() == Member::ACTIVE && node_id != excluded_id && membership.is_live(node_id)) return node_id;
  }
  return std::nullopt;
}

NodeId Rebalancer::find_coordinator() const {
  return find_rebalance_coordinator(environment_.membership).value_or(environment_.node_id);
}

void Rebalancer::send_report(NodeId coordinator_id, const MoveReport& report) {
  environment_.transport.send_message({.node_id = coordinator_id, .protocol = Protocol::kRebalance},
                                      report.SerializeAsString());
}

void Rebalancer::report_ready_moves(const std::vector<replication::ReplicaStatus>& statuses) {
  MoveReport report;
  for (const replication::ReplicaStatus& status : statuses) {
    const replication::Placement incoming =
        get_assignment(environment_.membership.get_record(), status.shard_id).incoming;
    const bool is_move_target = absl::c_linear_search(incoming, environment_.node_id);
    for (const NodeId node_id : list_retained_nodes(status, is_move_target)) {
      if (environment_.membership.is_live(node_id) ||
          absl::c_linear_search(report.retained_node_ids(), to_underlying(node_id)))
        continue;
      report.add_retained_node_ids(to_underlying(node_id));
    }
    if (status.phase != replication::ReplicaPhase::kActive || !is_move_target) continue;
    MoveReport::Replica& replica = *report.add_replicas();
    replica.set_shard(to_underlying(status.shard_id));
    replica.set_move_count(status.move_count);
    // The count restarts at zero with the process.
    replica.set_is_small(status.snapshot_bytes > 0 && status.snapshot_bytes <= kMaxSmallReplicaBytes);
  }
  if (report.replicas().empty() && report.retained_node_ids().empty()) return;
  send_report(find_coordinator(), report);
}

// The report matters once this node is leaving, which its outdated record does not show. It is no coordinator then.
void Rebalancer::report_stalled_disk() {
  const std::optional<NodeId> coordinator_id =
      find_rebalance_coordinator(environment_.membership, environment_.node_id);
  if (!coordinator_id) return;
  MoveReport report;
  report.set_is_disk_stalled(true);
  send_report(*coordinator_id, report);
}

void Rebalancer::report_changed_rack() {
  const ClusterRecord& record = environment_.membership.get_record();
  const Member* member = find_member(record, environment_.node_id);
  if (member == nullptr || member->rack() == environment_.rack || record.active_format() < format::kFormat5) return;
  MoveReport report;
  report.set_rack(environment_.rack);
  send_report(find_coordinator(), report);
}

void Rebalancer::report_disk_usage(const DiskUsage& usage) {
  MoveReport report;
  report.set_store_bytes(static_cast<uint64_t>(usage.store_bytes));
  report.set_free_disk_bytes(static_cast<uint64_t>(usage.free_bytes));
  send_report(find_coordinator(), report);
}

void Rebalancer::handle_message(NodeId sender_id, std::string_view message) {
  MoveReport report;
  if (!report.ParseFromArray(message.data(), static_cast<int>(message.size()))) return;
  if (find_coordinator() != environment_.node_id) return;
  if (report.is_disk_stalled()) stalled_ids_.insert(sender_id);
  if (report.has_rack()) reported_racks_[sender_id] = report.rack();
  if (report.has_free_disk_bytes()) {
    const DiskUsage usage{static_cast<double>(report.store_bytes()), static_cast<double>(report.free_disk_bytes())};
    disk_reports_[sender_id] = {usage, environment_.scheduler.get_time()};
  }
  for (const uint32_t node_id : report.retained_node_ids()) {
    retention_deadlines_[NodeId{node_id}] = environment_.scheduler.get_time() + kRetentionTimeout;
  }
  for (const MoveReport::Replica& replica : report.replicas()) {
    if (replica.shard() >= kShardCount) continue;
    ready_moves_[{static_cast<ShardId>(replica.shard()), sender_id}] = replica.move_count();
    small_move_count_ = replica.is_small() ? small_move_count_ + 1 : 0;
  }
}

ClusterObservation Rebalancer::observe_cluster() {
  ClusterObservation observation{.ready_moves = std::exchange(ready_moves_, {}),
                                 .stalled_ids = std::exchange(stalled_ids_, {}),
                                 .racks = std::exchange(reported_racks_, {}),
                                 .unannounced_ids = announcements_.list_unannounced_members()};
  const MonotonicTime now = environment_.scheduler.get_time();
  const Duration delay = environment_.options.replacement_delay;
  std::erase_if(retention_deadlines_,
                [&](const auto& entry) { return entry.second <= now || environment_.membership.is_live(entry.first); });
  std::erase_if(disk_reports_, [&](const auto& entry) { return entry.second.second + kRetentionTimeout <= now; });
  for (const auto& [node_id, report] : disk_reports_) observation.disk_usages[node_id] = report.first;
  for (const Member& member : environment_.membership.get_record().members()) {
    const NodeId node_id{member.node_id()};
    if (environment_.membership.is_live(node_id)) continue;
    observation.down_ids.insert(node_id);
    const MonotonicTime down_time = down_times_.try_emplace(node_id, now).first->second;
    const Duration downtime = std::min(now - down_time, environment_.membership.get_confirmed_downtime(node_id));
    if (delay != Duration::zero() && downtime >= delay) observation.expired_ids.insert(node_id);
  }
  // When an outage ends, the members are found live one by one. The last one gets a whole delay, too.
  const bool has_member_returned = absl::c_any_of(down_times_, [&](const auto& entry) {
    return !observation.down_ids.contains(entry.first) &&
           find_member(environment_.membership.get_record(), entry.first) != nullptr && now - entry.second >= delay / 2;
  });
  std::erase_if(down_times_, [&](const auto& entry) { return !observation.down_ids.contains(entry.first); });
  if (has_member_returned) {
    down_times_.clear();
    observation.expired_ids.clear();
  }
  return observation;
}

void Rebalancer::propose_step() {
  if (is_proposing_) return;
  const ClusterRecord& known_record = environment_.membership.get_record();
  if (count_running_moves(known_record) == 0) small_move_count_ = 0;
  MoveLimits limits{environment_.options.max_moves_per_node};
  if (small_move_count_ >= kMinSmallMoveCount)
    limits.max_removal_moves_per_node = environment_.options.max_small_moves_per_node;
  const RecordEditor editor = [this, limits, observation = observe_cluster()](ClusterRecord& record) {
    // The observation of a node that has been removed meanwhile is worthless.
    if (check_not_removed(record, environment_.node_id).ok()) {
      // A proposal may wait until an expired member has returned, or for the recovery that fences it.
      ClusterObservation current = observation;
      std::erase_if(current.expired_ids, [this](NodeId node_id) {
        return retention_deadlines_.contains(node_id) ||
               environment_.membership.get_confirmed_downtime(node_id) < environment_.options.replacement_delay;
      });
      apply_rebalance_step(record, current, limits);
    }
    return absl::OkStatus();
  };
  ClusterRecord trial_record = known_record;
  editor(trial_record).IgnoreError();
  if (trial_record.SerializeAsString() == known_record.SerializeAsString() &&
      ++idle_round_count_ < kMaxIdleRoundCount) {
    return;
  }
  idle_round_count_ = 0;
  is_proposing_ = true;
  // After a failure, the next round proposes again.
  update_record(environment_.register_client, known_record, editor, [this](absl::StatusOr<ClusterRecord> record) {
    is_proposing_ = false;
    if (record.ok()) environment_.membership.adopt_record(*std::move(record));
  });
}

}  // namespace tidemark::cluster
