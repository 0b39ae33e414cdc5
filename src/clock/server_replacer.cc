#include "clock/server_replacer.h"

#include <absl/algorithm/container.h>

#include "clock/timeouts.h"
#include "cluster/rebalancer.h"
#include "cluster/record_register.h"
#include "cluster/time_server_set.h"

namespace tidemark::clock {
namespace {

// A rebalance coordinator of release 0.3 cancels every preparation but its own, and no joint epoch. The preparation
// only keeps writes from depending on servers that have not started, so it is unnecessary if the others are a majority.
bool can_skip_preparation(const cluster::TimeServerSet& prepared, const cluster::LivenessView& is_live) {
  const auto serving_count = absl::c_count_if(prepared.next_node_ids(), [&](uint32_t node_id) {
    return absl::c_linear_search(prepared.node_ids(), node_id) && is_live(NodeId{node_id});
  });
  return 2 * serving_count > prepared.next_node_ids_size();
}

}  // namespace

void ServerReplacer::start_rounds() {
  const cluster::TimeServerSet& servers = environment_.membership.get_record().time_servers();
  const bool may_propose = absl::c_linear_search(servers.node_ids(), to_underlying(environment_.node_id)) ||
                           cluster::find_rebalance_coordinator(environment_.membership) == environment_.node_id;
  const Duration interval = servers.next_node_ids().empty() ? kReplacementInterval : kFastPollInterval;
  environment_.scheduler.schedule_task(may_propose ? interval : kIdleReplacementInterval, [this] { start_rounds(); });
  announce_decided_epoch();
  if (may_propose && !is_proposing_) propose_due_step();
}

void ServerReplacer::announce_decided_epoch() {
  const cluster::TimeServerSet& servers = environment_.membership.get_record().time_servers();
  if (!proposed_epoch_ || servers.epoch() < *proposed_epoch_) return;
  proposed_epoch_.reset();
  for (const NodeId server_id : cluster::list_time_servers(servers)) {
    if (server_id != environment_.node_id) environment_.membership.send_record(server_id);
  }
}

void ServerReplacer::propose_due_step() {
  const cluster::ClusterRecord& known_record = environment_.membership.get_record();
  const ClockStatus status = environment_.synchronizer.get_status();
  const cluster::LivenessView is_live = [this, failed_ids = status.failed_server_ids](NodeId node_id) {
    return environment_.membership.is_live(node_id) && !failed_ids.contains(node_id);
  };
  const std::optional<cluster::TimeServerSet> next =
      cluster::plan_time_servers(known_record, is_live, status.completed_epoch);
  const MonotonicTime now = environment_.scheduler.get_time();
  const MonotonicTime due_time = step_delay_.track_step(known_record.time_servers(), next, now);
  const std::vector<NodeId> server_ids = cluster::make_node_ids(known_record.time_servers().node_ids());
  const auto predecessor_count =
      std::count_if(server_ids.begin(), absl::c_find(server_ids, environment_.node_id), is_live);
  if (!next || now < due_time + predecessor_count * kReplacementTakeoverDelay) return;

  is_proposing_ = true;
  proposed_epoch_ = next->epoch();
  const bool was_cancelled = known_record.active_format() < format::kFormat3 && step_delay_.is_repetition();
  const auto editor = [is_live, status, was_cancelled,
                       epoch = known_record.time_servers().epoch()](cluster::ClusterRecord& record) {
    // The view of a node that has missed an epoch is outdated.
    if (record.time_servers().epoch() != epoch) return absl::OkStatus();
    if (auto servers = cluster::plan_time_servers(record, is_live, status.completed_epoch)) {
      if (was_cancelled && can_skip_preparation(*servers, is_live)) servers->set_is_joint(true);
      *record.mutable_time_servers() = *std::move(servers);
    }
    return absl::OkStatus();
  };
  // After a failure, the next round proposes again.
  cluster::update_record(environment_.register_client, known_record, editor,
                         [this](absl::StatusOr<cluster::ClusterRecord> record) {
                           is_proposing_ = false;
                           if (record.ok()) environment_.membership.adopt_record(*std::move(record));
                         });
}

}  // namespace tidemark::clock
