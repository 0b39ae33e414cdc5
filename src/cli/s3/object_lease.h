#pragma once

#include <atomic>
#include <chrono>
#include <memory>
#include <thread>

#include "base/mutex.h"
#include "cli/s3/object_store.h"

namespace tidemark::cli {

// A lock in an object store. Its holder rewrites one object conditionally, and a command that sees that object
// unchanged for the expiry period takes over. Thread-safe.
class ObjectLease {
 public:
  using Clock = std::chrono::steady_clock;

  // Returns null if another command keeps renewing the lease. Fails if `store` ignores conditions. `store` must
  // outlive the result.
  static absl::StatusOr<std::unique_ptr<ObjectLease>> acquire_lease(ObjectStore& store, const std::string& name,
                                                                    Clock::duration expiry_period);
  ~ObjectLease();

  // Precedes each change in the store. Renews the lease unless over half of its period remains, and returns
  // Aborted if another command has taken over.
  absl::Status check_lease() { return renew_lease(expiry_period_ / 2); }

 private:
  ObjectLease(ObjectStore& store, std::string name, Clock::duration expiry_period, std::string version);

  [[nodiscard]] bool is_renewed_within(Clock::duration max_age) const;
  // Does nothing unless the last renewal is older than `max_age`.
  absl::Status renew_lease(Clock::duration max_age);

  ObjectStore& store_;
  const std::string name_;
  const Clock::duration expiry_period_;
  const std::string holder_id_;

  std::atomic<Clock::time_point> renewal_time_ = Clock::time_point::min();
  Mutex mutex_;
  std::string version_ ABSL_GUARDED_BY(mutex_);
  uint64_t renewal_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::jthread renewer_;
};

}  // namespace tidemark::cli
