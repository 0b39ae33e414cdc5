#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/concurrent_steps.h"
#include "catalog/catalog.h"
#include "catalog/environment.h"
#include "catalog/node_cache.h"
#include "catalog/notifications.pb.h"

namespace tidemark::catalog {

// Receives change notifications on one event loop. ChangePublisher tells the replicas of a partition's shard, but may
// reach only a quorum. A cache, whose entries also expire, subscribes at the nearest one. A watch subscribes at a
// quorum, and reports a gap if it has lacked one for longer than replicas retain events.
class ChangeNotifier {
 public:
  ChangeNotifier(const Environment& environment, NodeCache& cache) : environment_(environment), cache_(cache) {}

  // Keeps this node's cache informed about `partition` for as long as a descriptor that is read now may be served.
  void subscribe_cache(const std::string& partition);

  // See Catalog::watch_keyspace.
  Watch watch_keyspace(const std::string& keyspace_name, std::function<void(const SchemaEvent&)> on_event);

  void handle_message(std::string_view message);

 private:
  using Listener = std::function<void(const SchemaEvent&)>;

  struct WatchedKeyspace {
    std::vector<std::weak_ptr<Listener>> listeners;
    // Every event before this time has been delivered, is covered by a gap, or precedes the watch.
    std::shared_ptr<MonotonicTime> replay_time = std::make_shared<MonotonicTime>(MonotonicTime::max());
    bool has_lost_events = false;  // A replica has restarted since replay_time, and no gap has been reported yet.
  };

  void renew_watch(const std::string& keyspace_name);
  // Tries the replicas in turn, until `missing_reply_count` more have answered.
  void send_subscription(ShardId shard_id, const Subscription& subscription, size_t attempt_count,
                         size_t missing_reply_count, StatusCallback on_done);
  void check_service_time(const Subscription& subscription, const SubscriptionReply& reply);
  // Returns false for a duplicate.
  bool record_event(const Notification& notification);
  void handle_event(const Notification& notification);
  void deliver_event(const std::string& watched_name, const SchemaEvent& event);

  const Environment& environment_;
  NodeCache& cache_;
  // By keyspace name, which is empty for all keyspaces. Each entry has one pending renewal.
  std::map<std::string, WatchedKeyspace> watches_;
  // The events of the last kEventRetention.
  std::set<size_t> event_digests_;
  std::deque<std::pair<MonotonicTime, size_t>> event_times_;
};

}  // namespace tidemark::catalog
