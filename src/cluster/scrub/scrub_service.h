#pragma once

#include <functional>
#include <optional>

#include "cluster/scrub/scrub_call.h"
#include "replication/shard_host.h"
#include "storage/store_handle.h"

namespace tidemark::cluster {

// What the scrub uses on one event loop. The references must outlive the scheduler's last task.
struct ScrubEnvironment {
  Scheduler& scheduler;
  replication::ShardClient& shard_client;
  storage::StoreHandle& store;
  // ShardHost::find_replica_status.
  std::function<std::optional<replication::ReplicaStatus>(ShardId)> find_replica_status;
  // VersionClock::read_clock.
  std::function<std::optional<ClockMicros>()> read_clock;
  // DataDirectory::is_store_explained. No other store is copied to another replica.
  std::function<bool(const StoreName&)> is_store_explained;
  // JournaledStore::is_store_dropped.
  std::function<bool(ShardId, const StoreName&)> is_store_dropped = [](ShardId, const StoreName&) { return false; };
};

// Fails unless the shard has a complete replica here that receives live entries.
absl::StatusOr<replication::ReplicaStatus> get_replicating_status(const ScrubEnvironment& environment,
                                                                  ShardId shard_id);

// The replica's side of `verify` and of the background scrub, registered as ServiceId::kScrub. Not thread-safe.
class ScrubService final : public replication::ShardService {
 public:
  explicit ScrubService(ScrubEnvironment environment) : environment_(std::move(environment)) {}

  void handle_call(replication::LocalReplica& replica, NodeId caller_id, std::string_view payload,
                   Callback<std::string> reply) override;

  void handle_request(ShardId shard_id, ScrubRequest request, Callback<ScrubReply> on_done);

 private:
  void compute_digest(ShardId shard_id, const ScrubRequest& request, ScrubCallback on_done);
  void export_chunk(ShardId shard_id, const ScrubRequest& request, ScrubCallback on_done);
  void repair_range(ShardId shard_id, ScrubRequest request, ClockMicros purge_horizon, ScrubCallback on_done);
  void import_chunk(ShardId shard_id, ScrubRequest request, ClockMicros purge_horizon, ScrubReply source,
                    int remaining_wait_count, ScrubCallback on_done);

  ScrubEnvironment environment_;
};

}  // namespace tidemark::cluster
