#pragma once

#include <set>

#include "base/concurrent_steps.h"
#include "catalog/environment.h"
#include "catalog/notifications.pb.h"
#include "model/revision_floor.h"

namespace tidemark::catalog {

// Makes replicas refuse the requests that were planned with an earlier revision of an object.
struct Enforcement {
  uint64_t object_id = 0;  // Zero: earlier revisions do no harm.
  // The same statement now yields other cells, so a fenced write cannot be repeated. See kWriteDrainDelay.
  bool changes_mutations = false;
  Duration min_duration{};      // Of publish_change.
  std::string definition_copy;  // Empty, or stored beside the floor (catalog/definition_copies.h).
};

// Spreads the decided changes of one event loop to caches, watchers and replicas (P11).
class ChangePublisher {
 public:
  explicit ChangePublisher(const Environment& environment) : environment_(environment) {}

  // Tells the subscribers of the register's shard, in the background.
  void notify_subscribers(const Notification& notification);

  // Also raises the floor of `enforcement` in every shard, and then waits until every reachable node with a replica has
  // invalidated its cache. Fails if a shard has no quorum for the floor.
  void publish_change(const Notification& notification, const Enforcement& enforcement, StatusCallback on_done);

  // Whether publish_change has recently succeeded for `floor` on this loop.
  [[nodiscard]] bool is_enforced(const ObjectRevision& floor) const { return enforced_floors_.contains(floor); }

 private:
  const Environment& environment_;
  std::set<ObjectRevision> enforced_floors_;
};

}  // namespace tidemark::catalog
