#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "cluster/scrub/damage_repairer.h"
#include "cluster/scrub/range_comparison.h"

namespace tidemark::cluster {

struct ScrubOptions {
  // The shortest time in which all shards are compared once.
  Duration pass_interval = std::chrono::hours(1);
  // The pause after each range of about 4 MiB, which limits the read rate.
  Duration range_interval = std::chrono::seconds(1);
};

struct ScrubStatistics {
  uint64_t equal_range_count = 0;
  uint64_t different_range_count = 0;
  uint64_t skipped_range_count = 0;  // Merged without a comparison, or a replica was unavailable.
};

// Compares and repairs the shards of one event loop in the background, one range at a time. Each shard is scrubbed by
// its replica in region shard_id % 3. A repair merges each differing replica's records into the others, so it restores
// what one of them lost. Not thread-safe, and must outlive the scheduler's last task.
class Scrubber {
 public:
  // Schedules the first shard. `region` is this node's.
  Scrubber(ScrubEnvironment environment, RegionIndex region, ScrubOptions options);

  // To be registered with this loop's ShardHost as ServiceId::kScrub.
  [[nodiscard]] ScrubService& get_service() { return service_; }

  [[nodiscard]] DamageRepairer& get_damage_repairer() { return damage_repairer_; }
  [[nodiscard]] const ScrubEnvironment& get_environment() const { return environment_; }
  [[nodiscard]] const ScrubStatistics& get_statistics() const { return statistics_; }

 private:
  void schedule_shard();
  void scrub_range(ShardId shard_id, std::string cursor);
  void handle_changing_range(ShardId shard_id, RangeComparison comparison);
  // `pair_index` enumerates the pairs (receiver, source).
  void repair_range(ShardId shard_id, RangeComparison comparison, size_t pair_index);
  void schedule_range(ShardId shard_id, std::string cursor);

  const ScrubEnvironment environment_;
  const RegionIndex region_;
  const ScrubOptions options_;
  ScrubService service_;
  DamageRepairer damage_repairer_{environment_, region_};
  ScrubStatistics statistics_;
  std::optional<std::string> split_end_cursor_;  // Of the changing range that is being compared in parts.
  uint32_t shard_counter_;                       // Starts at random, so that frequent restarts starve no shard.
};

}  // namespace tidemark::cluster
