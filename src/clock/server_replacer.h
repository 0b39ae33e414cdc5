#pragma once

#include <functional>
#include <optional>

#include "catalog/paxos/register_client.h"
#include "clock/clock_synchronizer.h"
#include "clock/step_delay.h"
#include "cluster/membership.h"

namespace tidemark::clock {

// The references must outlive the ServerReplacer.
struct ServerReplacerEnvironment {
  NodeId node_id{};
  Scheduler& scheduler;  // Of `membership`.
  cluster::Membership& membership;
  const ClockSynchronizer& synchronizer;
  catalog::RegisterClient register_client;
};

// Replaces time servers that have failed or are leaving. Each time server proposes the next epoch by compare-and-set,
// after leaving it to those with lower ids for a while. The rebalance coordinator does so last, since servers of
// release 0.3 never do. It keeps no state that matters, so several at once are safe.
//
// Performs no I/O except through the environment. Not thread-safe, and must outlive the scheduler's last task.
class ServerReplacer {
 public:
  explicit ServerReplacer(ServerReplacerEnvironment environment) : environment_(environment) {}

  void start_rounds();

 private:
  void propose_due_step();
  // Sends the record of the epoch that this node proposed to all time servers, since the next epoch waits for them.
  void announce_decided_epoch();

  ServerReplacerEnvironment environment_;
  StepDelay step_delay_;
  bool is_proposing_ = false;
  std::optional<uint64_t> proposed_epoch_;  // Until it is announced.
};

}  // namespace tidemark::clock
