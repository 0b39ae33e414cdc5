#pragma once

#include <vector>

#include "base/fan_in.h"
#include "base/timer.h"
#include "cluster/scrub/shard_repair.h"

namespace tidemark::cluster {

// Repairs the damaged key ranges in the shards of one event loop from their peers, in rounds that share one flush. Not
// thread-safe, and must outlive the scheduler's last task.
class DamageRepairer {
 public:
  // `environment` must outlive the object. `region` is this node's.
  DamageRepairer(const ScrubEnvironment& environment, RegionIndex region)
      : environment_(environment), region_(region) {}

  // Call once the log has been replayed, with all shards that the loop owns.
  void start_repairs(std::vector<ShardId> shard_ids);

  // The ranges that the last round found damaged on all three replicas. Reads of them fail.
  [[nodiscard]] const std::vector<storage::KeyRange>& get_lost_ranges() const { return lost_ranges_; }

  // Continues from what the replicas have left of such ranges: writes may be missing, and deleted rows may return.
  // Does not apply to damage that is found later, and ends after `duration`.
  void accept_loss(Duration duration = std::chrono::minutes(1));
  [[nodiscard]] storage::DamageReport get_damage() const { return environment_.store.get_damage_repair().get_damage(); }
  // Makes the last acceptance end after `duration` from now.
  void renew_acceptance(Duration duration) { acceptance_end_time_ = environment_.scheduler.get_time() + duration; }

 private:
  void start_round();
  std::vector<storage::KeyRange> select_ranges_to_restore();
  void start_shard_repairs();
  void repair_next_shard();
  void finish_round();

  const ScrubEnvironment& environment_;
  const RegionIndex region_;
  std::vector<ShardId> shard_ids_;
  Timer round_timer_{environment_.scheduler, [this] { start_round(); }};
  storage::DamageReport damage_;
  MonotonicTime last_addition_time_;
  MonotonicTime next_warning_time_;
  uint64_t accepted_addition_count_ = 0;
  MonotonicTime acceptance_end_time_;
  bool is_acceptance_new_ = false;  // It takes effect in the next round, which first restores what is readable.
  MonotonicTime next_restore_time_;
  std::vector<storage::KeyRange> lost_ranges_;

  // The current round.
  std::vector<ShardId> remaining_shard_ids_;
  FanIn running_repairs_;
  ShardRepairResult round_result_;
};

}  // namespace tidemark::cluster
