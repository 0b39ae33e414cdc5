#pragma once

#include <memory>
#include <vector>

#include "batch/intent.h"
#include "clock/version_clock.h"
#include "replication/shard_client.h"

namespace tidemark::coordination {

struct ConflictReport;

// Holds a late write, before anything is logged, until a search shows that it gives the same data whether it started at
// its timestamp or at its arrival (docs/write-order.md). Belongs to one event loop, and must outlive its tasks.
class LateWriteGate {
 public:
  // A search that is running by then may still admit the write.
  static constexpr Duration kEvidenceTimeout = std::chrono::seconds(1);

  struct Admission {
    // kTimeout if the order stayed uncertain, and kUnavailable if the replicas could not be read.
    replication::Outcome outcome{};
    std::vector<batch::Part> parts;  // On success: those that no later write has superseded.
  };
  using SharedParts = std::shared_ptr<std::vector<batch::Part>>;

  LateWriteGate(Scheduler& scheduler, replication::ShardClient& shard_client)
      : scheduler_(scheduler), shard_client_(shard_client) {}

  // Admits the stamped `parts` once a search finds no conflict.
  // `on_done` may run inside the call.
  void admit_write(const clock::AssignedVersion& assigned, std::vector<batch::Part> parts, Callback<Admission> on_done);

  // Reports whether the committed `parts` conflict with no write up to `max_visible_micros`.
  void confirm_write(ClockMicros max_visible_micros, const SharedParts& parts, Callback<bool> on_done);

 private:
  struct HeldWrite;

  void start_search(const std::shared_ptr<HeldWrite>& write);
  void handle_report(const std::shared_ptr<HeldWrite>& write, const ConflictReport& report);

  Scheduler& scheduler_;
  replication::ShardClient& shard_client_;
};

}  // namespace tidemark::coordination
