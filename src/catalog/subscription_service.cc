#include "catalog/subscription_service.h"

#include <algorithm>
#include <set>

#include "catalog/timeouts.h"
#include "model/read_request.h"
#include "model/read_result.h"

namespace tidemark::catalog {
namespace {

constexpr size_t kMaxRetainedEventCount = 2048;  // Per shard.
constexpr Duration kFloorPollInterval = std::chrono::milliseconds(2);

std::string make_floor_read(uint64_t object_id) {
  std::string partition_key;
  append_fixed(partition_key, object_id);
  ReadRequest request{.store_name = kFloorStore, .partition_key = partition_key, .ranges = {make_row_range("")}};
  request.keeps_row_markers = true;
  return encode_read_request(request);
}

std::string encode_tables(const std::optional<std::vector<uint64_t>>& table_ids) {
  WrittenTables tables;
  tables.set_is_known(table_ids.has_value());
  if (table_ids) tables.mutable_table_ids()->Add(table_ids->begin(), table_ids->end());
  return tables.SerializeAsString();
}

}  // namespace

void SubscriptionService::handle_call(replication::LocalReplica& replica, NodeId caller_id, std::string_view payload,
                                      Callback<std::string> reply) {
  CatalogRequest request;
  if (!request.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) return;
  if (!expiry_timer_.is_running()) expiry_timer_.start_timer(kWatchRenewalInterval);
  first_call_times_.try_emplace(replica.get_shard_id(), scheduler_.get_time());
  if (request.has_subscribe()) return reply(add_subscription(replica.get_shard_id(), caller_id, request.subscribe()));
  if (request.has_required_closed_micros()) {
    if (replica.get_closed_micros() >= request.required_closed_micros()) return reply("1");
    replica.request_closed_timestamp();
    return reply({});
  }
  if (request.has_written_after_micros())
    return reply(encode_tables(replica.list_tables_written_after(request.written_after_micros())));
  if (request.has_lists_pending_tables())
    return reply(encode_tables(list_pending_tables_ ? std::optional(list_pending_tables_()) : std::nullopt));
  if (request.has_survey()) {
    const FloorSurvey& survey = request.survey();
    const ObjectRevision floor{survey.object_id(), survey.revision()};
    std::deque<FloorWaiter>& waiters = floor_waiters_[floor];
    waiters.push_back(
        {&replica, survey.notification(), scheduler_.get_time() + kFloorArrivalTimeout, std::move(reply)});
    if (waiters.size() == 1) check_floor(floor);
    return;
  }
  if (!request.has_notify()) return;

  const Notification& notification = request.notify();
  handle_notification(replica.get_shard_id(), notification);
  if (notification.floor_object_id() == 0) return reply({});
  replica.write_local(make_floor_mutation({notification.floor_object_id(), notification.revision()}),
                      [reply = std::move(reply)]() mutable { reply({}); });
}

void SubscriptionService::handle_notification(ShardId shard_id, const Notification& notification) {
  if (!notification.is_creation()) {
    cache_.invalidate_descriptor(make_cache_key({notification.partition(), notification.name()}),
                                 notification.revision());
  }
  forward_notification(shard_id, notification);
}

// It must not write the floor itself: the replicas would differ for good if the broadcast failed. The survey needs all
// shards, so only the oldest waiter polls.
void SubscriptionService::check_floor(const ObjectRevision& floor) {
  floor_waiters_.at(floor).front().replica->read_local(
      make_floor_read(floor.object_id), [this, floor](const absl::StatusOr<std::string>& rows) {
        ResultRow row;
        const bool has_floor =
            rows.ok() && ReadResultReader(*rows).read_row(row) && read_floor_revision(row.cells) >= floor.revision;
        std::deque<FloorWaiter>& waiters = floor_waiters_.at(floor);
        if (!has_floor && scheduler_.get_time() < waiters.front().deadline)
          return scheduler_.schedule_task(kFloorPollInterval, [this, floor] { check_floor(floor); });
        // An earlier invalidation could precede the descriptor, and end the local reads of a region that is then cut
        // off.
        if (has_floor) handle_notification(waiters.front().replica->get_shard_id(), waiters.front().notification);
        Callback<std::string> reply = std::move(waiters.front().reply);
        waiters.pop_front();
        if (waiters.empty()) {
          floor_waiters_.erase(floor);
        } else {
          scheduler_.defer_task([this, floor] { check_floor(floor); });
        }
        reply(encode_tables(has_floor && list_pending_tables_ ? std::optional(list_pending_tables_()) : std::nullopt));
      });
}

std::string SubscriptionService::add_subscription(ShardId shard_id, NodeId caller_id,
                                                  const Subscription& subscription) {
  const MonotonicTime now = scheduler_.get_time();
  const Subscriber subscriber{caller_id, static_cast<ShardId>(subscription.loop_shard_id()), subscription.is_watcher()};
  lease_ends_[{shard_id, subscription.partition()}][subscriber] =
      now + std::chrono::milliseconds(subscription.lease_millis());

  SubscriptionReply reply;
  reply.set_service_millis((now - first_call_times_.at(shard_id)) / std::chrono::milliseconds(1));
  const auto events = recent_events_.find(shard_id);
  if (events == recent_events_.end()) return reply.SerializeAsString();
  const MonotonicTime replay_time = now - std::chrono::milliseconds(subscription.replay_millis());
  reply.set_is_truncated(events->second.size() == kMaxRetainedEventCount && events->second.front().first > replay_time);
  for (const auto& [arrival_time, notification] : events->second) {
    if (arrival_time > replay_time &&
        (subscription.partition().empty() || subscription.partition() == notification.partition())) {
      *reply.add_recent_events() = notification;
    }
  }
  return reply.SerializeAsString();
}

void SubscriptionService::forward_notification(ShardId shard_id, Notification notification) {
  if (notification.has_event()) {
    auto& events = recent_events_[shard_id];
    if (events.size() == kMaxRetainedEventCount) events.pop_front();
    events.emplace_back(scheduler_.get_time(), notification);
  }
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

void SubscriptionService::remove_expired_entries() {
  const MonotonicTime now = scheduler_.get_time();
  for (auto& [topic, leases] : lease_ends_) {
    std::erase_if(leases, [now](const auto& lease) { return lease.second <= now; });
  }
  for (auto& [shard_id, events] : recent_events_) {
    while (!events.empty() && events.front().first + kEventRetention <= now) events.pop_front();
  }
  const auto is_empty = [](const auto& entry) { return entry.second.empty(); };
  std::erase_if(lease_ends_, is_empty);
  std::erase_if(recent_events_, is_empty);
  if (!lease_ends_.empty() || !recent_events_.empty()) expiry_timer_.start_timer(kWatchRenewalInterval);
}

}  // namespace tidemark::catalog
