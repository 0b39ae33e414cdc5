// Reads from a replica that has applied every write up to a given time. Since format 5.
#pragma once

#include "base/coroutine.h"
#include "coordination/database.h"

namespace tidemark::coordination {

class ClosedReadService final : public replication::ShardService {
 public:
  void handle_call(replication::LocalReplica& replica, NodeId caller_id, std::string_view payload,
                   Callback<std::string> reply) override;
};

// As Database::read_closed_rows. Prefers the replica in `region`.
Coroutine<ClosedReadResult> read_closed_rows(Scheduler& scheduler, replication::ShardClient& shard_client,
                                             RegionIndex region, ShardId shard_id, ClockMicros min_closed_micros,
                                             std::string request);

}  // namespace tidemark::coordination
