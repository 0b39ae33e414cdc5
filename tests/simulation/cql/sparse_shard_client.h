#pragma once

#include "replication/shard_client.h"
#include "simulation/node.h"

namespace tidemark::simulation::application {

// Lets a cluster run only its first few shards, which is 50 times faster. The workload keeps its keys and names in
// those. Any other shard is empty: it accepts and forgets broadcasts, and the replicas of shard 0 answer its calls.
class SparseShardClient final : public replication::ShardClient {
 public:
  SparseShardClient(Boot& boot, size_t shard_count) : boot_(boot), shard_count_(shard_count) {}

  void write_mutation(ShardId shard_id, replication::WriteRequest request,
                      Callback<replication::WriteResult> on_done) override;
  void read_rows(ShardId shard_id, replication::ReadLevel level, std::string request,
                 Callback<replication::ReadResult> on_done) override;
  void read_after_entries(ShardId shard_id, const replication::Vector& positions, std::string request,
                          Callback<replication::ReadResult> on_done) override;
  void call_replica(ShardId shard_id, replication::CallRequest request,
                    Callback<absl::StatusOr<replication::CallReply>> on_done) override;

  void discard_callbacks() { running_calls_.clear(); }

 private:
  using CallKey = std::tuple<RegionIndex, replication::ServiceId, std::string>;

  [[nodiscard]] bool has_replicas(ShardId shard_id) const { return to_underlying(shard_id) < shard_count_; }

  Boot& boot_;
  const size_t shard_count_;
  storage::MemoryStore empty_store_{boot_.process};
  // Equal calls to empty shards share one message.
  std::map<CallKey, std::vector<Callback<absl::StatusOr<replication::CallReply>>>> running_calls_;
};

}  // namespace tidemark::simulation::application
