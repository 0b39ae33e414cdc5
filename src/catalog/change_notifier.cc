#include "catalog/change_notifier.h"

#include "base/concurrent_steps.h"
#include "catalog/timeouts.h"

namespace tidemark::catalog {
namespace {

constexpr size_t kQuorumSize = kReplicaCount / 2 + 1;
// The replica measures replay_millis from the arrival of the request, which may be the third attempt.
constexpr Duration kMaxRenewalDuration = kReplicaCount * kNotifyTimeout;

uint32_t convert_to_millis(Duration duration) { return static_cast<uint32_t>(duration / std::chrono::milliseconds(1)); }

Subscription make_subscription(const std::string& partition, ShardId loop_shard_id, Duration lease) {
  Subscription subscription;
  subscription.set_partition(partition);
  subscription.set_loop_shard_id(to_underlying(loop_shard_id));
  subscription.set_lease_millis(convert_to_millis(lease));
  return subscription;
}

}  // namespace

void ChangeNotifier::subscribe_cache(const std::string& partition) {
  // Every loop names the same shard, so the node is one subscriber. The lease also covers a table that is read just
  // before its keyspace expires.
  const ShardId shard_id = get_partition_shard(partition);
  send_subscription(shard_id, make_subscription(partition, shard_id, 2 * environment_.options.max_staleness), 0, 1,
                    [](const absl::Status& /*status*/) {});
}

Watch ChangeNotifier::watch_keyspace(const std::string& keyspace_name,
                                     std::function<void(const SchemaEvent&)> on_event) {
  auto listener = std::make_shared<Listener>(std::move(on_event));
  const auto [iterator, is_new] = watches_.try_emplace(keyspace_name);
  iterator->second.listeners.push_back(listener);
  if (is_new) renew_watch(keyspace_name);
  return listener;
}

void ChangeNotifier::renew_watch(const std::string& keyspace_name) {
  std::vector<std::weak_ptr<Listener>>& listeners = watches_.at(keyspace_name).listeners;
  std::erase_if(listeners, [](const std::weak_ptr<Listener>& listener) { return listener.expired(); });
  if (listeners.empty()) {
    watches_.erase(keyspace_name);
    return;
  }
  Subscription subscription = make_subscription(keyspace_name, environment_.loop_shard_id, kWatchLease);
  subscription.set_is_watcher(true);
  const MonotonicTime now = environment_.scheduler.get_time();
  const std::shared_ptr<MonotonicTime> replay_time = watches_.at(keyspace_name).replay_time;
  const bool is_first = *replay_time == MonotonicTime::max();
  const bool has_gap = !is_first && now + kMaxRenewalDuration > *replay_time + kEventRetention;
  if (now > *replay_time) {
    subscription.set_replay_millis(convert_to_millis(std::min(now - *replay_time, kEventRetention)));
  }
  *replay_time = std::min(*replay_time, now);
  const size_t shard_count = keyspace_name.empty() ? kShardCount : 1;
  const auto subscribe_shard = [this, subscription](size_t index, StatusCallback on_done) {
    const std::string& partition = subscription.partition();
    send_subscription(partition.empty() ? static_cast<ShardId>(index) : get_partition_shard(partition), subscription, 0,
                      kQuorumSize, std::move(on_done));
  };
  run_steps(shard_count, shard_count, subscribe_shard,
            [this, keyspace_name, replay_time, now, is_first, has_gap](const absl::Status& status) {
              if (status.ok()) {
                *replay_time = std::max(*replay_time, now - kMaxRenewalDuration);
                const auto watch = watches_.find(keyspace_name);
                const bool has_lost_events =
                    watch != watches_.end() && std::exchange(watch->second.has_lost_events, false);
                if (has_gap || has_lost_events) deliver_event(keyspace_name, {.is_gap = true});
              } else if (is_first) {
                // Without a quorum, the listener reads a schema that lacks changes of any age.
                *replay_time = now - kEventRetention;
              }
            });
  environment_.scheduler.schedule_task(kWatchRenewalInterval, [this, keyspace_name] { renew_watch(keyspace_name); });
}

void ChangeNotifier::send_subscription(ShardId shard_id, const Subscription& subscription, size_t attempt_count,
                                       size_t missing_reply_count, StatusCallback on_done) {
  CatalogRequest request;
  *request.mutable_subscribe() = subscription;
  const auto replica = static_cast<RegionIndex>((environment_.region + attempt_count) % kReplicaCount);
  environment_.shard_client.call_replica(
      shard_id, {replica, replication::ServiceId::kCatalog, request.SerializeAsString(), kNotifyTimeout},
      [this, shard_id, subscription, attempt_count, missing_reply_count,
       on_done = std::move(on_done)](const absl::StatusOr<replication::CallReply>& result) mutable {
        if (SubscriptionReply reply; result.ok() && reply.ParseFromString(result->payload)) {
          for (const Notification& notification : reply.recent_events()) handle_event(notification);
          if (reply.is_truncated()) deliver_event(subscription.partition(), {.is_gap = true});
          check_service_time(subscription, reply);
        }
        if (result.ok() && --missing_reply_count == 0) return on_done(absl::OkStatus());
        if (attempt_count + 1 == kReplicaCount) return on_done(absl::UnavailableError("too few replicas answered"));
        send_subscription(shard_id, subscription, attempt_count + 1, missing_reply_count, std::move(on_done));
      });
}

// For max_staleness, a coordinator repeats an event for the replicas that lack it. After that, only their memory has
// it.
void ChangeNotifier::check_service_time(const Subscription& subscription, const SubscriptionReply& reply) {
  const Duration replay = std::chrono::milliseconds(subscription.replay_millis());
  const auto watch = watches_.find(subscription.partition());
  if (watch == watches_.end() || !reply.has_service_millis() || replay <= environment_.options.max_staleness) return;
  watch->second.has_lost_events |= std::chrono::milliseconds(reply.service_millis()) + kMaxRenewalDuration < replay;
}

void ChangeNotifier::handle_message(std::string_view message) {
  Notification notification;
  if (!notification.ParseFromArray(message.data(), static_cast<int>(message.size()))) return;
  if (notification.is_for_watchers()) return handle_event(notification);
  cache_.invalidate_descriptor(make_cache_key({notification.partition(), notification.name()}),
                               notification.revision());
}

bool ChangeNotifier::record_event(const Notification& notification) {
  const size_t digest = std::hash<std::string>()(make_cache_key({notification.partition(), notification.name()}) +
                                                 notification.event().SerializeAsString()) +
                        notification.revision();
  if (!event_digests_.insert(digest).second) return false;
  const MonotonicTime now = environment_.scheduler.get_time();
  event_times_.emplace_back(now, digest);
  for (; event_times_.front().first + kEventRetention < now; event_times_.pop_front()) {
    event_digests_.erase(event_times_.front().second);
  }
  return true;
}

void ChangeNotifier::handle_event(const Notification& notification) {
  if (!record_event(notification)) return;
  const EventMessage& received = notification.event();
  if (!EventMessage::Change_IsValid(received.change()) || !EventMessage::Target_IsValid(received.target())) return;
  const SchemaEvent event{static_cast<SchemaEvent::Change>(received.change()),
                          static_cast<SchemaEvent::Target>(received.target()), notification.partition(),
                          received.keyspace_id(), received.object_name()};
  deliver_event(event.keyspace_name, event);
  deliver_event("", event);
}

void ChangeNotifier::deliver_event(const std::string& watched_name, const SchemaEvent& event) {
  const auto iterator = watches_.find(watched_name);
  if (iterator == watches_.end()) return;
  // A listener may add and destroy watches.
  const std::vector<std::weak_ptr<Listener>> listeners = iterator->second.listeners;
  for (const std::weak_ptr<Listener>& weak_listener : listeners) {
    if (const std::shared_ptr<Listener> listener = weak_listener.lock()) (*listener)(event);
  }
}

}  // namespace tidemark::catalog
