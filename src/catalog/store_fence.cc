#include "catalog/store_fence.h"

#include <fmt/format.h>

#include "model/mutation.h"

namespace tidemark::catalog {
namespace {

constexpr Duration kFenceTimeout = std::chrono::seconds(5);
constexpr Duration kRetryDelay = std::chrono::milliseconds(200);
// All fences at once would occupy the event loops of every replica for milliseconds.
constexpr size_t kShardsPerBurst = 8;
constexpr Duration kBurstInterval = std::chrono::milliseconds(1);

void fence_shard(const Environment& environment, const StoreName& store_name, ShardId shard_id, MonotonicTime deadline,
                 StatusCallback on_done) {
  environment.shard_client.write_mutation(
      shard_id, {.mutation = make_fence_mutation(store_name)},
      [&environment, store_name, shard_id, deadline,
       on_done = std::move(on_done)](replication::WriteResult result) mutable {
        if (result.outcome == replication::Outcome::kSuccess) return on_done(absl::OkStatus());
        if (environment.scheduler.get_time() >= deadline) {
          return on_done(absl::UnavailableError(
              fmt::format("fewer than 2 replicas of shard {} stored the drop fence", to_underlying(shard_id))));
        }
        environment.scheduler.schedule_task(
            kRetryDelay, [&environment, store_name, shard_id, deadline, on_done = std::move(on_done)]() mutable {
              fence_shard(environment, store_name, shard_id, deadline, std::move(on_done));
            });
      });
}

}  // namespace

void fence_store(const Environment& environment, const StoreName& store_name, StatusCallback on_done) {
  const MonotonicTime deadline = environment.scheduler.get_time() + kFenceTimeout;
  run_steps(
      kShardCount, kShardCount,
      [&environment, store_name, deadline](size_t index, StatusCallback on_fenced) {
        environment.scheduler.schedule_task(static_cast<int>(index / kShardsPerBurst) * kBurstInterval,
                                            [&environment, store_name, deadline, shard_id = static_cast<ShardId>(index),
                                             on_fenced = std::move(on_fenced)]() mutable {
                                              fence_shard(environment, store_name, shard_id, deadline,
                                                          std::move(on_fenced));
                                            });
      },
      std::move(on_done));
}

}  // namespace tidemark::catalog
