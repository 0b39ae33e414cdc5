#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "catalog/environment.h"
#include "catalog/node_cache.h"
#include "catalog/notifications.pb.h"

namespace tidemark::catalog {

// The entry node's side of change notifications, on one event loop. A node subscribes at the nearest replica of a
// partition's shard; the node that made a change tells all three replicas. Delivery is best effort.
class ChangeNotifier {
 public:
  ChangeNotifier(const Environment& environment, NodeCache& cache) : environment_(environment), cache_(cache) {}

  // Keeps this node's cache informed about `partition` for as long as a descriptor that is read now may be served.
  void subscribe_cache(const std::string& partition);

  // See Catalog::watch_keyspace.
  Watch watch_keyspace(const std::string& keyspace_name, std::function<void(const SchemaEvent&)> on_event);

  // Calls `on_done` once each replica has forwarded `notification`, or has failed to within a short time.
  void announce_change(const Notification& notification, Task on_done);

  void handle_message(std::string_view message);

 private:
  using Listener = std::function<void(const SchemaEvent&)>;

  void renew_watch(const std::string& keyspace_name);
  void send_subscription(ShardId shard_id, const Subscription& subscription, size_t attempt_count);
  void deliver_event(const std::string& watched_name, const SchemaEvent& event);

  const Environment& environment_;
  NodeCache& cache_;
  // By keyspace name, which is empty for all keyspaces. Each entry has one pending renewal.
  std::map<std::string, std::vector<std::weak_ptr<Listener>>> listeners_;
};

}  // namespace tidemark::catalog
