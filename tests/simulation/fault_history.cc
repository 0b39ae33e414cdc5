#include "simulation/fault_history.h"

#include <algorithm>

namespace tidemark::simulation {
namespace {

// A cold start ignores a wall clock that is over a minute behind the last known time, which precedes the outage.
constexpr Duration kMaxAdoptedClockLag = std::chrono::seconds(90);

}  // namespace

void FaultHistory::record_crash(Duration time, NodeId node_id) {
  record_impairment(time, node_id);
  if (to_underlying(node_id) <= kReplicaCount) time_server_crashes_.push_back({time, node_id});
}

std::set<NodeId> FaultHistory::list_impaired_nodes(Duration time) const {
  std::set<NodeId> node_ids;
  for (const Impairment& impairment : impairments_) {
    if (impairment.time <= time) node_ids.insert(impairment.node_id);
  }
  return node_ids;
}

// Only a cold start takes the time from a wall clock. It needs crashes of most time servers, and resumes no earlier
// than the first of them.
Duration FaultHistory::get_max_cluster_time_lag(Duration time) const {
  const auto is_second_server = [&](const Impairment& crash) {
    return crash.time <= time && crash.node_id != time_server_crashes_.front().node_id;
  };
  if (std::ranges::none_of(time_server_crashes_, is_second_server)) return {};
  Duration max_lag{};
  for (const WallClockStep& step : wall_clock_steps_) {
    if (step.time <= time && -step.clock_error <= kMaxAdoptedClockLag) max_lag = std::max(max_lag, -step.clock_error);
  }
  return std::min(max_lag, time - time_server_crashes_.front().time);
}

}  // namespace tidemark::simulation
