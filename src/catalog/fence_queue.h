#pragma once

#include <deque>
#include <map>
#include <string>

#include "base/concurrent_steps.h"
#include "catalog/environment.h"

namespace tidemark::catalog {

// Bounds the fences that one event loop writes at once, since each is a write to every shard. Keyspaces are served
// round-robin.
class FenceQueue {
 public:
  // `environment` and the queue must outlive the scheduler's last task.
  explicit FenceQueue(const Environment& environment) : environment_(environment) {}

  // `mutation` is a drop fence, or the floor of a write block.
  // Yields the result of write_to_all_shards, or Unavailable after waiting for kBroadcastTimeout.
  void write_fence(uint64_t keyspace_id, std::string mutation, StatusCallback on_done);

 private:
  struct WaitingFence {
    std::string mutation;
    MonotonicTime deadline;
    StatusCallback on_done;
  };

  WaitingFence take_next_fence();
  void start_fences();

  const Environment& environment_;
  std::map<uint64_t, std::deque<WaitingFence>> queues_;  // By keyspace id. None is empty.
  uint64_t last_keyspace_id_ = 0;
  size_t running_count_ = 0;
};

}  // namespace tidemark::catalog
