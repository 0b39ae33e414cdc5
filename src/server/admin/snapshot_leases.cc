#include "server/admin/snapshot_leases.h"

#include <spdlog/spdlog.h>

namespace tidemark::server {
namespace {

constexpr Duration kCheckInterval = std::chrono::seconds(1);
constexpr int kMaxIdleCheckCount = 3600;

}  // namespace

void SnapshotLeases::add_snapshot(uint64_t snapshot_id, std::shared_ptr<NodeSnapshot> snapshot, Scheduler& scheduler,
                                  const Log& log) {
  const MutexLock lock(mutex_);
  if (leases_.emplace(snapshot_id, Lease{std::move(snapshot), log.is_space_low()}).second) {
    schedule_check(snapshot_id, scheduler, log);
  }
}

absl::StatusOr<std::shared_ptr<NodeSnapshot>> SnapshotLeases::renew_snapshot(uint64_t snapshot_id) {
  const MutexLock lock(mutex_);
  const auto found = leases_.find(snapshot_id);
  if (found == leases_.end()) {
    return absl::UnavailableError("the node has restarted or released the backup's snapshot; start a new backup");
  }
  found->second.idle_check_count = 0;
  return found->second.snapshot;
}

void SnapshotLeases::release_snapshot(uint64_t snapshot_id) {
  const MutexLock lock(mutex_);
  leases_.erase(snapshot_id);
}

// Another thread destroys this object while the loop runs, so a Lifetime would not suffice.
void SnapshotLeases::schedule_check(uint64_t snapshot_id, Scheduler& scheduler, const Log& log) {
  scheduler.schedule_task(kCheckInterval, [lifetime = weak_from_this(), snapshot_id, &scheduler, &log] {
    const std::shared_ptr<SnapshotLeases> leases = lifetime.lock();
    if (leases && leases->check_lease(snapshot_id, log.is_space_low())) {
      leases->schedule_check(snapshot_id, scheduler, log);
    }
  });
}

bool SnapshotLeases::check_lease(uint64_t snapshot_id, bool is_space_low) {
  const MutexLock lock(mutex_);
  const auto found = leases_.find(snapshot_id);
  if (found == leases_.end()) return false;
  const bool is_expired = ++found->second.idle_check_count > kMaxIdleCheckCount;
  if (!is_expired && (!is_space_low || found->second.was_space_low)) return true;
  spdlog::warn("released a backup's snapshot: reason={}", is_expired ? "unused" : "low_disk_space");
  leases_.erase(found);
  return false;
}

}  // namespace tidemark::server
