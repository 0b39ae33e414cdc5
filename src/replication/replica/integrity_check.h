#pragma once

#include <optional>
#include <string>

#include "replication/replica/replica_state.h"

namespace tidemark::replication {

// Reads this replica's rows as a snapshot does, on behalf of an outdated copy of the shard. That copy is deleted before
// its rebuild, and may be the last intact one of a range whose damage nobody has found yet.
class IntegrityCheck {
 public:
  explicit IntegrityCheck(ReplicaState& state) : state_(state), context_(state.context) {}

  // The read continues while requests arrive. Calls `on_intact` if this request leads to its end.
  void handle_request(Task on_intact);

  // Whether a read has just reached the end of the shard.
  [[nodiscard]] bool is_intact() const;

 private:
  [[nodiscard]] bool is_requested() const;
  void start_queued_checks();
  void read_next_chunk();

  ReplicaState& state_;
  HostContext& context_;
  Task on_intact_;
  std::string cursor_;
  MonotonicTime request_time_;
  std::optional<MonotonicTime> end_time_;
};

}  // namespace tidemark::replication
