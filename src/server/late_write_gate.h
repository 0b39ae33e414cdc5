#pragma once

#include <memory>
#include <vector>

#include "batch/intent.h"
#include "clock/version_clock.h"
#include "replication/shard_client.h"
#include "server/search_pacer.h"

namespace tidemark::server {

struct ConflictReport;

// Holds a write whose start is not certain, before anything is logged, until its version is right for every possible
// start (docs/write-order.md). Belongs to one event loop, and must outlive its tasks.
class LateWriteGate {
 public:
  // A search that is running by then may still admit the write.
  static constexpr Duration kEvidenceTimeout = std::chrono::seconds(1);

  struct Admission {
    // kTimeout if the order stayed uncertain, and kUnavailable if the replicas could not be read.
    replication::Outcome outcome{};
    std::vector<batch::Part> parts;  // On success: those that no later write has superseded.
  };

  LateWriteGate(Scheduler& scheduler, replication::ShardClient& shard_client)
      : scheduler_(scheduler), shard_client_(shard_client) {}

  // Admits the stamped `parts` once their start is certain, or is not ambiguous and a search finds no conflict.
  void admit_write(const clock::AssignedVersion& assigned, std::vector<batch::Part> parts, Callback<Admission> on_done);

  // For a write that is known to conflict. `on_done` may run inside the call.
  void await_certain_start(const clock::AssignedVersion& assigned, Callback<Admission> on_done);

 private:
  struct HeldWrite;

  void poll_write(const std::shared_ptr<HeldWrite>& write);
  void start_search(const std::shared_ptr<HeldWrite>& write);
  void handle_report(HeldWrite& write, const ConflictReport& report);

  Scheduler& scheduler_;
  replication::ShardClient& shard_client_;
  SearchPacer pacer_;
  size_t search_count_ = 0;
};

}  // namespace tidemark::server
