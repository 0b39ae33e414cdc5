#pragma once

#include <deque>
#include <map>
#include <string>

#include "base/concurrent_steps.h"
#include "catalog/environment.h"

namespace tidemark::catalog {

// Bounds the fences that one event loop writes at once, since each sends requests to every shard. Keyspaces are served
// round-robin.
class FenceQueue {
 public:
  // `environment` and the queue must outlive the scheduler's last task.
  explicit FenceQueue(const Environment& environment) : environment_(environment) {}

  // Yields the result of `send_requests`, which counts as one fence until then, or Unavailable after waiting for
  // kBroadcastTimeout.
  void run_fence(uint64_t keyspace_id, Callback<StatusCallback> send_requests, StatusCallback on_done);

  // The same for the next requests of a statement that has had its turn. They precede its keyspace's other fences.
  void continue_fence(uint64_t keyspace_id, Callback<StatusCallback> send_requests, StatusCallback on_done);

  // A survey holds its slot for kSurveyTimeout if a replica is silent, and then yields nothing. So after one has
  // failed, the fences that have had to wait go without.
  void record_failed_survey() { skips_surveys_ = !queues_.empty(); }
  [[nodiscard]] bool skips_surveys() const { return skips_surveys_; }

  // The same for write_to_all_shards.
  void write_fence(uint64_t keyspace_id, std::string mutation, StatusCallback on_done);

 private:
  struct WaitingFence {
    Callback<StatusCallback> send_requests;
    MonotonicTime deadline;
    StatusCallback on_done;
  };

  WaitingFence take_next_fence();
  void start_fences();

  const Environment& environment_;
  std::map<uint64_t, std::deque<WaitingFence>> queues_;  // By keyspace id. None is empty.
  uint64_t last_keyspace_id_ = 0;
  size_t running_count_ = 0;
  bool skips_surveys_ = false;
};

}  // namespace tidemark::catalog
