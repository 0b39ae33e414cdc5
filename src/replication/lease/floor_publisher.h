#pragma once

#include "replication/coordinator/coordinated_shard.h"
#include "replication/coordinator/request_table.h"
#include "replication/lease/lease_wait.h"

namespace tidemark::replication {

// Serves ReadLevel::kPublishing. It asks the home replica to cover the node's read floor. If that replica is late, it
// makes the floor a condition of the other two replicas' later grants, and waits for the end of their earlier ones.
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
    bool has_asked_peers = false;
    Duration max_wait = kMaxForeignWriteLag;
    LeaseWait lease_wait;
  };

  bool send_request(RequestId id, const Publication& publication, RegionIndex region);
  void wait_for_leases(RequestId id, Publication& publication);

  HostContext& context_;
  CoordinatedShards& shards_;
  RequestTable<Publication> publications_;
};

}  // namespace tidemark::replication
