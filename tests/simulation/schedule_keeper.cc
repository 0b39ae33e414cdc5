#include "simulation/schedule_keeper.h"

#include "support/cluster_records.h"

namespace tidemark::simulation {

using namespace std::chrono_literals;

void record_own_regions(Cluster& cluster) {
  for (const auto& node : cluster.nodes) {
    if (const uint32_t node_id = to_underlying(node->get_id()); node_id > kReplicaCount)
      *node->get_disk().record.add_members() = test::make_members(node_id).back();
  }
}

void ScheduleKeeper::run_step() {
  cluster_.simulator.schedule_event(cluster_.simulator.draw_duration({}, 60ms), [this] { run_step(); });
  Node& node = cluster_.draw_node();
  if (!node.is_responsive()) return;
  Boot& boot = *node.get_boot();
  const std::optional<clock::EpochEvidence> evidence = boot.synchronizer->get_status().epoch_evidence;
  if (evidence && evidence->schedule.revision() == schedule_.revision() &&
      node.format_gate.is_active(format::kFormat5)) {
    if (const auto next =
            planners_[node.get_id()].plan_schedule(*evidence, MonotonicTime(cluster_.simulator.get_time()), {})) {
      cluster_.simulator.record_event("timestamp schedule changed");
      schedule_ = *next;
    }
  }
  *node.get_disk().record.mutable_timestamp_schedule() = schedule_;
  boot.synchronizer->update_servers(node.get_disk().record);
}

}  // namespace tidemark::simulation
