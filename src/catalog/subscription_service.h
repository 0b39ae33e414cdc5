#pragma once

#include <map>
#include <string>
#include <tuple>

#include "base/scheduler.h"
#include "base/transport.h"
#include "catalog/notifications.pb.h"
#include "replication/shard_client.h"

namespace tidemark::catalog {

// Serves ServiceId::kCatalog on one event loop: remembers which nodes cache or watch a partition, and forwards change
// notifications to them. Subscriptions are volatile leases, which their holders renew.
class SubscriptionService : public replication::ShardService {
 public:
  SubscriptionService(Scheduler& scheduler, Transport& transport) : scheduler_(scheduler), transport_(transport) {}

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

  void forward_notification(ShardId shard_id, Notification notification);
  void schedule_expiry();

  Scheduler& scheduler_;
  Transport& transport_;
  std::map<Topic, std::map<Subscriber, MonotonicTime>> lease_ends_;
};

}  // namespace tidemark::catalog
