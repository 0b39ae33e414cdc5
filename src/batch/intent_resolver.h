#pragma once

#include <map>
#include <memory>
#include <set>

#include "base/replica_store.h"
#include "batch/batch_writer.h"
#include "batch/paced_shard_client.h"
#include "replication/environment.h"

namespace tidemark::batch {

// The replicas' side of logged batches on one event loop (docs/batches.md). It reports live intents to the origins, and
// commits or aborts each batch whose intent holds back a closed timestamp. The references must outlive it, and it must
// outlive the loop's last task.
class IntentResolver final : public replication::IntentSource, public replication::ShardService {
 public:
  IntentResolver(RegionIndex region, Scheduler& scheduler, replication::ShardClient& shard_client, ReplicaStore& store,
                 const BatchWriter& writer)
      : region_(region),
        scheduler_(scheduler),
        shard_client_(scheduler, shard_client),
        store_(store),
        writer_(shard_client_, writer) {}

  [[nodiscard]] std::optional<ClockMicros> get_closure_limit(std::string_view mutation) const override;
  void find_closure_limit(ShardId shard_id, ClockMicros first_micros, ClockMicros last_micros,
                          Callback<ClockMicros> on_done) override;

  // Answers whether this replica has the intent of one batch (ServiceId::kBatch).
  void handle_call(replication::LocalReplica& replica, NodeId caller_id, std::string_view payload,
                   Callback<std::string> reply) override;

 private:
  struct Resolution;

  void scan_intents(ShardId shard_id, ReadRequest request, ClockMicros first_micros, ClockMicros last_micros,
                    Callback<ClockMicros> on_done);
  void scan_later_intents(ShardId shard_id, ReadRequest request);
  void try_resolution(const Intent& intent, size_t max_resolution_count);
  void start_resolution(const Intent& intent, size_t size_bytes);
  void request_intent(const std::shared_ptr<Resolution>& resolution, ShardId shard_id, RegionIndex region);
  void handle_reply(Resolution& resolution, ShardId shard_id, const absl::StatusOr<replication::CallReply>& reply);
  void finish_resolution(const Version& version, size_t size_bytes);

  const RegionIndex region_;
  Scheduler& scheduler_;
  PacedShardClient shard_client_;
  ReplicaStore& store_;
  BatchWriter writer_;
  std::set<Version> resolving_versions_;
  size_t resolving_bytes_ = 0;                   // The estimated size of those batches.
  std::map<ShardId, std::string> scan_cursors_;  // Where scan_later_intents continues.
};

}  // namespace tidemark::batch
