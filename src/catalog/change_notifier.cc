#include "catalog/change_notifier.h"

#include "catalog/concurrent_steps.h"

namespace tidemark::catalog {
namespace {

constexpr Duration kSubscribeTimeout = std::chrono::seconds(1);
constexpr Duration kAnnounceTimeout = std::chrono::milliseconds(400);
constexpr Duration kWatchRenewalInterval = std::chrono::seconds(10);

Subscription make_subscription(const std::string& partition, ShardId loop_shard_id, Duration lease) {
  Subscription subscription;
  subscription.set_partition(partition);
  subscription.set_loop_shard_id(to_underlying(loop_shard_id));
  subscription.set_lease_millis(static_cast<uint32_t>(lease / std::chrono::milliseconds(1)));
  return subscription;
}

}  // namespace

void ChangeNotifier::subscribe_cache(const std::string& partition) {
  // Every loop names the same shard, so the node is one subscriber. The lease also covers a table that is read just
  // before its keyspace expires.
  const ShardId shard_id = get_partition_shard(partition);
  send_subscription(shard_id, make_subscription(partition, shard_id, 2 * environment_.options.max_staleness), 0);
}

Watch ChangeNotifier::watch_keyspace(const std::string& keyspace_name,
                                     std::function<void(const SchemaEvent&)> on_event) {
  auto listener = std::make_shared<Listener>(std::move(on_event));
  const auto [iterator, is_new] = listeners_.try_emplace(keyspace_name);
  iterator->second.push_back(listener);
  if (is_new) renew_watch(keyspace_name);
  return listener;
}

void ChangeNotifier::renew_watch(const std::string& keyspace_name) {
  std::vector<std::weak_ptr<Listener>>& listeners = listeners_.at(keyspace_name);
  std::erase_if(listeners, [](const std::weak_ptr<Listener>& listener) { return listener.expired(); });
  if (listeners.empty()) {
    listeners_.erase(keyspace_name);
    return;
  }
  Subscription subscription = make_subscription(keyspace_name, environment_.loop_shard_id, 2 * kWatchRenewalInterval);
  subscription.set_is_watcher(true);
  if (keyspace_name.empty()) {
    for (size_t index = 0; index < kShardCount; ++index)
      send_subscription(static_cast<ShardId>(index), subscription, 0);
  } else {
    send_subscription(get_partition_shard(keyspace_name), subscription, 0);
  }
  environment_.scheduler.schedule_task(kWatchRenewalInterval, [this, keyspace_name] { renew_watch(keyspace_name); });
}

void ChangeNotifier::send_subscription(ShardId shard_id, const Subscription& subscription, size_t attempt_count) {
  CatalogRequest request;
  *request.mutable_subscribe() = subscription;
  const auto replica = static_cast<RegionIndex>((environment_.region + attempt_count) % kReplicaCount);
  environment_.shard_client.call_replica(
      shard_id, {replica, replication::ServiceId::kCatalog, request.SerializeAsString(), kSubscribeTimeout},
      [this, shard_id, subscription, attempt_count](const absl::StatusOr<replication::CallReply>& reply) {
        if (!reply.ok() && attempt_count + 1 < kReplicaCount)
          send_subscription(shard_id, subscription, attempt_count + 1);
      });
}

void ChangeNotifier::announce_change(const Notification& notification, Task on_done) {
  CatalogRequest request;
  *request.mutable_notify() = notification;
  run_steps(
      kReplicaCount, kReplicaCount,
      [this, shard_id = get_partition_shard(notification.partition()), payload = request.SerializeAsString()](
          size_t replica, StatusCallback on_sent) {
        environment_.shard_client.call_replica(
            shard_id, {static_cast<RegionIndex>(replica), replication::ServiceId::kCatalog, payload, kAnnounceTimeout},
            [on_sent = std::move(on_sent)](const absl::StatusOr<replication::CallReply>& reply) mutable {
              on_sent(reply.status());
            });
      },
      [on_done = std::move(on_done)](const absl::Status& /*status*/) mutable { on_done(); });
}

void ChangeNotifier::handle_message(std::string_view message) {
  Notification notification;
  if (!notification.ParseFromArray(message.data(), static_cast<int>(message.size()))) return;
  if (!notification.is_for_watchers()) {
    cache_.invalidate_descriptor(make_cache_key({notification.partition(), notification.name()}),
                                 notification.revision());
    return;
  }
  const EventMessage& received = notification.event();
  if (!EventMessage::Change_IsValid(received.change()) || !EventMessage::Target_IsValid(received.target())) return;
  const SchemaEvent event{static_cast<SchemaEvent::Change>(received.change()),
                          static_cast<SchemaEvent::Target>(received.target()), notification.partition(),
                          received.keyspace_id(), received.object_name()};
  deliver_event(event.keyspace_name, event);
  deliver_event("", event);
}

void ChangeNotifier::deliver_event(const std::string& watched_name, const SchemaEvent& event) {
  const auto iterator = listeners_.find(watched_name);
  if (iterator == listeners_.end()) return;
  // A listener may add and destroy watches.
  const std::vector<std::weak_ptr<Listener>> listeners = iterator->second;
  for (const std::weak_ptr<Listener>& weak_listener : listeners) {
    if (const std::shared_ptr<Listener> listener = weak_listener.lock()) (*listener)(event);
  }
}

}  // namespace tidemark::catalog
