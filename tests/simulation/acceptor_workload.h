#pragma once

#include <map>

#include "simulation/cluster.h"

namespace tidemark::simulation {

// Checks what Paxos needs from replication: a value that two replicas of one epoch stored as a local record is reported
// by any later quorum, also after rebuilds and moves. Each replica keeps the highest number that it was sent.
class AcceptorWorkload final : public replication::ShardService {
 public:
  // Must be created before the nodes start.
  explicit AcceptorWorkload(Cluster& cluster);

  void set_running(bool is_running) { is_running_ = is_running; }

  void handle_call(replication::LocalReplica& replica, NodeId caller_id, std::string_view payload,
                   Callback<std::string> reply) override;

 private:
  void send_next_round();

  Cluster& cluster_;
  bool is_running_ = false;
  uint64_t last_number_ = 0;
  std::map<ShardId, uint64_t> stored_numbers_;  // The highest that a quorum has stored.
};

}  // namespace tidemark::simulation
