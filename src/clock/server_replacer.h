#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "catalog/paxos/register_client.h"
#include "clock/clock_synchronizer.h"
#include "cluster/membership.h"
#include "cluster/move_planner.h"
#include "cluster/record_register.h"

namespace tidemark::clock {

// The references must outlive the ServerReplacer.
struct ServerReplacerEnvironment {
  NodeId node_id{};
  Scheduler& scheduler;  // Of `membership`.
  cluster::Membership& membership;
  const ClockSynchronizer& synchronizer;
  catalog::RegisterClient register_client;
};

// Replaces time servers that have failed or are leaving, and changes the timestamp schedule. Each time server proposes
// the next step by compare-and-set, after leaving it to those with lower ids for a while. The rebalance coordinator
// does so last. It keeps no state that matters, so several at once are safe.
//
// Performs no I/O except through the environment. Not thread-safe, and must outlive the scheduler's last task.
class ServerReplacer {
 public:
  explicit ServerReplacer(ServerReplacerEnvironment environment) : environment_(environment) {}

  void start_rounds();

 private:
  [[nodiscard]] cluster::LivenessView observe_members(const ClockStatus& status);
  void propose_due_step(const ClockStatus& status, const cluster::LivenessView& is_live);
  void propose_schedule(const EpochEvidence& evidence, Duration takeover_delay);
  void update_record(cluster::RecordEditor editor);
  // Sends the record that this node has changed to all time servers, since the next step waits for them.
  void announce_decided_record();

  ServerReplacerEnvironment environment_;
  std::map<NodeId, MonotonicTime> failure_times_;  // When each member was last seen as failed, if that was recent.
  std::set<NodeId> failed_server_ids_;             // Reported as failed in every round since they were time servers.
  std::optional<uint64_t> due_epoch_;              // Of the time servers, since due_time_.
  MonotonicTime due_time_;
  EpochPlanner epoch_planner_;
  bool is_proposing_ = false;
  std::optional<uint64_t> decided_revision_;  // Until it is announced.
};

}  // namespace tidemark::clock
