#pragma once

#include <map>
#include <set>

#include "base/scheduler.h"
#include "cluster/move_planner.h"

namespace tidemark::cluster {

// Tells which members running drivers may not know yet. Drivers are shown a node once it has received its replicas.
class AnnouncementTracker {
 public:
  // The Python driver reads the list of nodes up to 10 s after an event.
  static constexpr Duration kDriverRefreshTime = std::chrono::seconds(13);

  // Call periodically. The members that hold their replicas in the first record count as known.
  void observe_record(const ClusterRecord& record, const LivenessView& is_live, MonotonicTime now);

  [[nodiscard]] std::set<NodeId> list_unannounced_members() const;

 private:
  std::set<NodeId> announced_ids_;
  std::map<NodeId, MonotonicTime> hidden_times_;  // When each other member was last hidden from drivers.
  bool has_record_ = false;
};

}  // namespace tidemark::cluster
