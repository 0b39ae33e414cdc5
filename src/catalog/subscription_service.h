#pragma once

#include <deque>
#include <map>
#include <string>
#include <tuple>

#include "base/scheduler.h"
#include "base/timer.h"
#include "base/transport.h"
#include "catalog/node_cache.h"
#include "catalog/notifications.pb.h"
#include "model/revision_floor.h"
#include "replication/shard_client.h"

namespace tidemark::catalog {

// Serves ServiceId::kCatalog on one event loop: remembers which nodes cache or watch a partition, and forwards change
// notifications to them. Subscriptions are volatile leases, which their holders renew. A renewal returns the recent
// events, so a watcher misses none when a replica restarts or moves, or a message is lost.
class SubscriptionService : public replication::ShardService {
 public:
  SubscriptionService(Scheduler& scheduler, Transport& transport, NodeCache& cache,
                      std::function<std::vector<uint64_t>()> list_pending_tables)
      : scheduler_(scheduler),
        transport_(transport),
        cache_(cache),
        list_pending_tables_(std::move(list_pending_tables)) {}

  void handle_call(replication::LocalReplica& replica, NodeId caller_id, std::string_view payload,
                   Callback<std::string> reply) override;

 private:
  using Topic = std::pair<ShardId, std::string>;  // The partition is empty for all partitions of the shard.

  struct Subscriber {
    NodeId node_id{};
    ShardId loop_shard_id{};
    bool is_watcher = false;

    auto operator<=>(const Subscriber&) const = default;
  };

  struct FloorWaiter {
    replication::LocalReplica* replica = nullptr;
    Notification notification;
    MonotonicTime deadline;
    Callback<std::string> reply;
  };

  // Returns the serialized SubscriptionReply.
  std::string add_subscription(ShardId shard_id, NodeId caller_id, const Subscription& subscription);
  void handle_notification(ShardId shard_id, const Notification& notification);
  void check_floor(const ObjectRevision& floor);
  void forward_notification(ShardId shard_id, Notification notification);
  void remove_expired_entries();

  Scheduler& scheduler_;
  Transport& transport_;
  NodeCache& cache_;
  const std::function<std::vector<uint64_t>()> list_pending_tables_;
  std::map<Topic, std::map<Subscriber, MonotonicTime>> lease_ends_;
  std::map<ShardId, std::deque<std::pair<MonotonicTime, Notification>>> recent_events_;  // With their arrival times.
  std::map<ShardId, MonotonicTime> first_call_times_;
  std::map<ObjectRevision, std::deque<FloorWaiter>> floor_waiters_;  // None is empty.
  Timer expiry_timer_{scheduler_, [this] { remove_expired_entries(); }};
};

}  // namespace tidemark::catalog
