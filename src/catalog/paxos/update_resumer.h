#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "catalog/paxos/register_client.h"

namespace tidemark::catalog {

// Describes operations that span several revisions, such as a drop.
struct ResumableOperations {
  // Whether `record` is an intermediate step.
  std::function<bool(const RegisterKey& key, const RegisterRecord& record)> is_unfinished;
  // Returns a number that stays equal while one operation is unfinished, whatever else changes. Zero: there is none.
  std::function<uint64_t(const RegisterKey& key, const RegisterRecord& record)> get_operation_id;
  // Tries once to finish the operation. Must tolerate concurrent attempts by other nodes.
  std::function<void(const RegisterKey& key, const RegisterRecord& record, Task on_done)> finish_operation;
  // Tries once to run the pending steps of `record`, if any is of `max_revision` or earlier and must not wait for the
  // register to stay unchanged.
  std::function<void(const RegisterKey& key, const RegisterRecord& record, uint64_t max_revision, Task on_done)>
      finish_overdue_steps;
};

// Finishes what a failed node left behind: an accepted record that was never published, which could otherwise take
// effect at any later time, and an unfinished operation. Every acceptor follows each revision that it promised or
// accepted until neither applies, and finds those revisions again after a restart with one background scan. An accept
// follows two promises, so any two replicas settle it without the third.
class UpdateResumer {
 public:
  // `region` is this node's; `delay` is how long a register or its operation must stay unchanged before this node acts.
  UpdateResumer(const RegisterClient& client, RegionIndex region, Duration delay, ResumableOperations operations)
      : client_(client), region_(region), delay_(delay), operations_(std::move(operations)) {}

  // Scans those of `shard_ids` that the previous call did not name.
  void set_replica_shards(const std::vector<ShardId>& shard_ids);

  // This node's replica has promised or accepted `revision` of `key`.
  void follow_register(const RegisterKey& key, uint64_t revision);

  // Serves one page of the scan.
  void handle_inspect(replication::LocalReplica& replica, const InspectRequest& request, Callback<std::string> reply);

 private:
  void schedule_scan(ShardId shard_id, std::string cursor, Duration delay);
  void schedule_check(const RegisterKey& key);
  void check_register(const RegisterKey& key, const RegisterRecord& record, uint64_t earlier_revision);

  RegisterClient client_;
  RegionIndex region_;
  Duration delay_;
  ResumableOperations operations_;
  std::set<ShardId> shard_ids_;
  std::map<RegisterKey, uint64_t> accepted_revisions_;
  std::map<RegisterKey, uint64_t> operation_ids_;  // At the last check.
};

}  // namespace tidemark::catalog
