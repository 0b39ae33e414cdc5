#pragma once

#include <absl/status/statusor.h>

#include <map>
#include <memory>

#include "base/log.h"
#include "base/mutex.h"

namespace tidemark::server {

class NodeSnapshot;

// The snapshots of the running backups. One is released an hour after its last use, or when the disk becomes
// nearly full, since it keeps compactions from freeing space. Thread-safe.
class SnapshotLeases : public std::enable_shared_from_this<SnapshotLeases> {
 public:
  // Called on the loop of `scheduler` and `log`, which must outlive this object.
  void add_snapshot(uint64_t snapshot_id, std::shared_ptr<NodeSnapshot> snapshot, Scheduler& scheduler, const Log& log);

  // Returns Unavailable if the snapshot is unknown.
  absl::StatusOr<std::shared_ptr<NodeSnapshot>> renew_snapshot(uint64_t snapshot_id);

  void release_snapshot(uint64_t snapshot_id);

 private:
  struct Lease {
    std::shared_ptr<NodeSnapshot> snapshot;
    bool was_space_low = false;  // At its start. A nearly full cluster can still be backed up.
    int idle_check_count = 0;
  };

  void schedule_check(uint64_t snapshot_id, Scheduler& scheduler, const Log& log);
  // Returns whether the snapshot remains.
  bool check_lease(uint64_t snapshot_id, bool is_space_low);

  Mutex mutex_;
  std::map<uint64_t, Lease> leases_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace tidemark::server
