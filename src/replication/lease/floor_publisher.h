#pragma once

#include <bitset>

#include "replication/coordinator/coordinated_shard.h"
#include "replication/coordinator/request_table.h"
#include "replication/lease/lease_wait.h"

namespace tidemark::replication {

// Serves ReadLevel::kPublishing. It asks all replicas to cover the node's read floor, which each then requires of its
// later grants and RegionalProbes. It needs the home replica and one other, or else both others and the end of their
// earlier grants.
class FloorPublisher {
 public:
  FloorPublisher(HostContext& context, CoordinatedShards& shards);

  void publish_floor(ShardId shard_id, Callback<ReadResult> on_done);
  // Returns false if `reply` answers none of its open requests.
  bool handle_reply(const ReadReplyMessage& reply);

 private:
  struct Publication {
    ShardId shard_id{};
    Vector floor{};
    Callback<ReadResult> on_done;
    MonotonicTime start_time;
    MonotonicTime timer_time;
    MonotonicTime send_time;
    std::bitset<kReplicaCount> covering_regions;
    std::array<std::optional<uint64_t>, kReplicaCount> epochs;  // Release 0.5 reports none.
    Duration max_wait = kMaxForeignWriteLag;
    LeaseWait lease_wait;
  };

  void send_requests(RequestId id, Publication& publication);
  [[nodiscard]] bool is_covered_with_home(const Publication& publication) const;
  void wait_for_leases(RequestId id, Publication& publication);

  HostContext& context_;
  CoordinatedShards& shards_;
  RequestTable<Publication> publications_;
};

}  // namespace tidemark::replication
