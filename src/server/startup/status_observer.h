#pragma once

#include <map>
#include <set>
#include <string_view>

#include "base/ids.h"
#include "base/mutex.h"
#include "server/startup/startup.pb.h"

namespace tidemark::server {

// Collects the holders that peers name in their replicas' statuses, for release 0.3 reports them in no other way.
// Thread-safe.
class StatusObserver {
 public:
  // `message` is of Protocol::kReplication.
  void handle_message(NodeId sender_id, std::string_view message);

  // By sender: the fields of GET /v1/identity that its statuses so far reveal.
  [[nodiscard]] std::map<NodeId, NodeIdentity> get_identities() const;

 private:
  mutable Mutex mutex_;
  // By sender: pairs of node id and disk id.
  std::map<NodeId, std::set<std::pair<uint32_t, uint64_t>>> holder_disks_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace tidemark::server
