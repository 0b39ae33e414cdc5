#include "catalog/subscription_service.h"

#include <set>

namespace tidemark::catalog {
namespace {

constexpr Duration kExpiryInterval = std::chrono::seconds(10);

}  // namespace

void SubscriptionService::handle_call(replication::LocalReplica& replica, NodeId caller_id, std::string_view payload,
                                      Callback<std::string> reply) {
  CatalogRequest request;
  if (!request.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) return;
  if (request.has_subscribe()) {
    const Subscription& subscription = request.subscribe();
    if (lease_ends_.empty()) schedule_expiry();
    const Subscriber subscriber{caller_id, static_cast<ShardId>(subscription.loop_shard_id()),
                                subscription.is_watcher()};
    lease_ends_[{replica.get_shard_id(), subscription.partition()}][subscriber] =
        scheduler_.get_time() + std::chrono::milliseconds(subscription.lease_millis());
  } else if (request.has_notify()) {
    forward_notification(replica.get_shard_id(), request.notify());
  }
  reply({});
}

void SubscriptionService::forward_notification(ShardId shard_id, Notification notification) {
  std::set<Subscriber> subscribers;
  for (const Topic& topic : {Topic{shard_id, notification.partition()}, Topic{shard_id, ""}}) {
    const auto iterator = lease_ends_.find(topic);
    if (iterator == lease_ends_.end()) continue;
    for (const auto& [subscriber, lease_end] : iterator->second) {
      if (subscriber.is_watcher ? notification.has_event() : !notification.is_creation())
        subscribers.insert(subscriber);
    }
  }
  for (const Subscriber& subscriber : subscribers) {
    notification.set_is_for_watchers(subscriber.is_watcher);
    transport_.send_message({subscriber.node_id, Protocol::kCatalog, subscriber.loop_shard_id},
                            notification.SerializeAsString());
  }
}

void SubscriptionService::schedule_expiry() {
  scheduler_.schedule_task(kExpiryInterval, [this] {
    const MonotonicTime now = scheduler_.get_time();
    for (auto& [topic, leases] : lease_ends_) {
      std::erase_if(leases, [now](const auto& lease) { return lease.second <= now; });
    }
    std::erase_if(lease_ends_, [](const auto& topic) { return topic.second.empty(); });
    if (!lease_ends_.empty()) schedule_expiry();
  });
}

}  // namespace tidemark::catalog
