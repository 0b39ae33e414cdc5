#include "clock/server_replacer.h"

#include <absl/algorithm/container.h>

#include "clock/timeouts.h"
#include "cluster/rebalancer.h"
#include "cluster/time_server_set.h"

namespace tidemark::clock {
namespace {

// After a partition, the links to a region return in any order. Its members become successors only after this delay,
// within which its servers have reconnected and grant leases again.
constexpr Duration kSuccessorRecoveryDelay = std::chrono::seconds(5);

}  // namespace

void ServerReplacer::start_rounds() {
  const cluster::TimeServerSet& servers = environment_.membership.get_record().time_servers();
  const bool may_propose = absl::c_linear_search(servers.node_ids(), to_underlying(environment_.node_id)) ||
                           cluster::find_rebalance_coordinator(environment_.membership) == environment_.node_id;
  const bool is_settled = servers.next_node_ids().empty() && !is_proposing_ && !decided_revision_;
  const Duration interval = is_settled ? kReplacementInterval : kFastPollInterval;
  environment_.scheduler.schedule_task(may_propose ? interval : kIdleReplacementInterval, [this] { start_rounds(); });
  announce_decided_record();
  const ClockStatus status = environment_.synchronizer.get_status();
  const cluster::LivenessView is_live = observe_members(status);
  if (may_propose && !is_proposing_) propose_due_step(status, is_live);
}

cluster::LivenessView ServerReplacer::observe_members(const ClockStatus& status) {
  const cluster::ClusterRecord& record = environment_.membership.get_record();
  const MonotonicTime now = environment_.scheduler.get_time();
  std::set<NodeId> excluded_ids = status.failed_server_ids;
  const std::vector<NodeId> server_ids = cluster::list_time_servers(record.time_servers());
  std::erase_if(failed_server_ids_, [&](NodeId node_id) { return !excluded_ids.contains(node_id); });
  for (const cluster::Member& member : record.members()) {
    const NodeId node_id{member.node_id()};
    const bool is_server = absl::c_binary_search(server_ids, node_id);
    if (is_server && excluded_ids.contains(node_id)) failed_server_ids_.insert(node_id);
    // A replaced server is not polled until the next failure, so its entry in `status` is no evidence of an outage.
    const bool is_failing = excluded_ids.contains(node_id) && (is_server || !failed_server_ids_.contains(node_id));
    if (!environment_.membership.is_live(node_id) || is_failing) failure_times_[node_id] = now;
  }
  std::erase_if(failure_times_, [now](const auto& entry) { return now > entry.second + kSuccessorRecoveryDelay; });
  for (const auto& [node_id, failure_time] : failure_times_) {
    if (!absl::c_binary_search(server_ids, node_id)) excluded_ids.insert(node_id);
  }
  return [this, excluded_ids = std::move(excluded_ids)](NodeId node_id) {
    return environment_.membership.is_live(node_id) && !excluded_ids.contains(node_id);
  };
}

void ServerReplacer::announce_decided_record() {
  const cluster::ClusterRecord& record = environment_.membership.get_record();
  if (!decided_revision_ || record.revision() < *decided_revision_) return;
  decided_revision_.reset();
  for (const NodeId server_id : cluster::list_time_servers(record.time_servers())) {
    if (server_id != environment_.node_id) environment_.membership.send_record(server_id);
  }
}

void ServerReplacer::propose_due_step(const ClockStatus& status, const cluster::LivenessView& is_live) {
  const cluster::ClusterRecord& known_record = environment_.membership.get_record();
  // A node without a clock may be cut off. Its proposal would be decided after the heal, and replace working servers.
  const std::optional<cluster::TimeServerSet> next =
      status.is_ready ? cluster::plan_time_servers(known_record, is_live, status.completed_epoch) : std::nullopt;
  const MonotonicTime now = environment_.scheduler.get_time();
  const std::optional<uint64_t> due_epoch = next ? std::optional(next->epoch()) : std::nullopt;
  if (std::exchange(due_epoch_, due_epoch) != due_epoch) due_time_ = now;
  const std::vector<NodeId> server_ids = cluster::make_node_ids(known_record.time_servers().node_ids());
  const Duration takeover_delay =
      std::count_if(server_ids.begin(), absl::c_find(server_ids, environment_.node_id), is_live) *
      kReplacementTakeoverDelay;
  const Duration spreading_delay =
      next && cluster::is_spreading_change(known_record, is_live) ? kSpreadingDelay : Duration{};
  if (!next || now < due_time_ + takeover_delay + spreading_delay) {
    if (status.epoch_evidence && known_record.active_format() >= format::kFormat5)
      propose_schedule(*status.epoch_evidence, takeover_delay);
    return;
  }
  update_record([is_live, status, epoch = known_record.time_servers().epoch()](cluster::ClusterRecord& record) {
    // The view of a node that has missed an epoch is outdated.
    if (record.time_servers().epoch() != epoch) return absl::OkStatus();
    if (auto servers = cluster::plan_time_servers(record, is_live, status.completed_epoch))
      *record.mutable_time_servers() = *std::move(servers);
    return absl::OkStatus();
  });
}

void ServerReplacer::propose_schedule(const EpochEvidence& evidence, Duration takeover_delay) {
  // The evidence is as old as the last poll.
  const uint64_t revision = evidence.schedule.revision();
  if (decided_revision_ || revision < environment_.membership.get_record().timestamp_schedule().revision()) return;
  const auto schedule = epoch_planner_.plan_schedule(evidence, environment_.scheduler.get_time(), takeover_delay);
  if (!schedule) return;
  update_record([revision, schedule = *schedule](cluster::ClusterRecord& record) {
    // The record has an earlier revision only if a recovery has lost changes.
    if (record.timestamp_schedule().revision() <= revision) *record.mutable_timestamp_schedule() = schedule;
    return absl::OkStatus();
  });
}

void ServerReplacer::update_record(cluster::RecordEditor editor) {
  is_proposing_ = true;
  // After a failure, the next round proposes again.
  cluster::update_record(environment_.register_client, environment_.membership.get_record(), std::move(editor),
                         [this](absl::StatusOr<cluster::ClusterRecord> record) {
                           is_proposing_ = false;
                           if (!record.ok()) return;
                           decided_revision_ = record->revision();
                           environment_.membership.adopt_record(*std::move(record));
                         });
}

}  // namespace tidemark::clock
