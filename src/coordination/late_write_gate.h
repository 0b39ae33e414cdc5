#pragma once

#include <memory>
#include <set>
#include <vector>

#include "base/coroutine.h"
#include "batch/intent.h"
#include "clock/version_clock.h"
#include "coordination/search_queue.h"
#include "coordination/send_order.h"
#include "model/write_conflict.h"
#include "replication/shard_client.h"

namespace tidemark::coordination {

// Holds a late write, before anything is logged, until a search shows that it gives the same data whether it started at
// its timestamp or at its arrival (docs/write-order.md). Belongs to one event loop, and must outlive its tasks.
class LateWriteGate {
 public:
  // From the start of the first search. One that is running by then may still admit the write.
  static constexpr Duration kEvidenceTimeout = std::chrono::seconds(1);

  struct Admission {
    // kTimeout if the order stayed uncertain, kUnavailable if the replicas could not be read, and kOverloaded if the
    // search was shed.
    replication::Outcome outcome{};
    std::vector<batch::Part> parts;  // On success: those that no later write has superseded.
  };

  LateWriteGate(Scheduler& scheduler, replication::ShardClient& shard_client)
      : scheduler_(scheduler), shard_client_(shard_client) {}

  // Call for every write of the loop, before it is admitted or logged.
  void record_write(const clock::AssignedVersion& assigned) { send_order_.record_write(assigned); }

  // Admits the stamped `parts` once a search finds no conflict.
  // `on_done` may run inside the call. Its searches wait for spare CPU time until `queue_timeout`; see SearchQueue.
  // One that still runs after `timeout` is abandoned, with kTimeout.
  void admit_write(const clock::AssignedVersion& assigned, std::vector<batch::Part> parts, Duration queue_timeout,
                   Duration timeout, bool is_redundant, Callback<Admission> on_done);

  // Reports whether the committed `parts` conflict with no write up to `max_visible_micros`.
  void confirm_write(clock::AssignedVersion assigned, ClockMicros max_visible_micros, std::vector<batch::Part> parts,
                     Callback<bool> on_done);

  [[nodiscard]] bool is_shedding() const { return queue_.is_shedding(); }
  [[nodiscard]] const SendOrderTracker& get_send_order() const { return send_order_; }

 private:
  [[nodiscard]] std::shared_ptr<ConflictDetector> create_detector(const clock::AssignedVersion& assigned,
                                                                  std::string_view mutation) const;
  Coroutine<Admission> check_parts(clock::AssignedVersion assigned, std::vector<batch::Part> parts,
                                   Duration queue_timeout, Duration timeout, bool is_redundant);
  // Returns once this node's reads, and the regional ones of its region, see every committed write of those shards.
  Coroutine<replication::Outcome> publish_committed_writes(const std::set<ShardId>& shard_ids);

  Scheduler& scheduler_;
  replication::ShardClient& shard_client_;
  SearchQueue queue_{scheduler_};
  SendOrderTracker send_order_;
};

}  // namespace tidemark::coordination
