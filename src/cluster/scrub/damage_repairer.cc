#include "cluster/scrub/damage_repairer.h"

#include <spdlog/spdlog.h>

#include "cluster/scrub/scrub_timeouts.h"
#include "replication/lost_vote_timeout.h"

namespace tidemark::cluster {
namespace {

constexpr size_t kMaxConcurrentShardCount = 16;
constexpr Duration kWarningInterval = std::chrono::seconds(30);
constexpr Duration kRestoreInterval = std::chrono::seconds(2);

}  // namespace

void DamageRepairer::start_repairs(std::vector<ShardId> shard_ids) {
  shard_ids_ = std::move(shard_ids);
  round_timer_.start_timer(kDamagePollInterval);
}

void DamageRepairer::accept_loss(Duration duration) {
  renew_acceptance(duration);
  is_acceptance_new_ = true;
  accepted_addition_count_ = environment_.store.get_damage_repair().get_damage().addition_count;
}

void DamageRepairer::start_round() {
  const storage::DamageReport previous = std::exchange(damage_, environment_.store.get_damage_repair().get_damage());
  if (damage_.addition_count != previous.addition_count) last_addition_time_ = environment_.scheduler.get_time();
  if (!damage_.ranges) return finish_round();
  const std::vector<storage::KeyRange> ranges = select_ranges_to_restore();
  if (ranges.empty()) return start_shard_repairs();
  environment_.store.get_damage_repair().restore_readable_records(ranges, [this] {
    next_restore_time_ = environment_.scheduler.get_time() + kRestoreInterval;
    start_shard_repairs();
  });
}

std::vector<storage::KeyRange> DamageRepairer::select_ranges_to_restore() {
  std::vector<storage::KeyRange> ranges;
  if (!std::exchange(is_acceptance_new_, false))
    return environment_.scheduler.get_time() >= next_restore_time_ ? lost_ranges_ : ranges;
  for (const ShardId shard_id : shard_ids_)
    std::ranges::move(damage_.ranges->intersect_range(storage::get_shard_range(shard_id)), std::back_inserter(ranges));
  return ranges;
}

void DamageRepairer::start_shard_repairs() {
  remaining_shard_ids_ = shard_ids_;
  for (size_t count = 1; count < kMaxConcurrentShardCount; ++count) running_repairs_.add_operation();
  for (size_t count = 0; count < kMaxConcurrentShardCount; ++count) repair_next_shard();
}

void DamageRepairer::repair_next_shard() {
  ShardRepairRequest request{.region = region_,
                             .includes_acceptor_state = environment_.scheduler.get_time() - last_addition_time_ >=
                                                        replication::kLostVoteTimeout,
                             .accepts_loss = !is_acceptance_new_ &&
                                             accepted_addition_count_ == damage_.addition_count &&
                                             environment_.scheduler.get_time() < acceptance_end_time_};
  for (; request.damaged_ranges.empty() && !remaining_shard_ids_.empty(); remaining_shard_ids_.pop_back()) {
    request.shard_id = remaining_shard_ids_.back();
    request.damaged_ranges = damage_.ranges->intersect_range(storage::get_shard_range(request.shard_id));
  }
  if (request.damaged_ranges.empty()) {
    if (running_repairs_.finish_operation()) finish_round();
    return;
  }
  repair_shard(environment_, request, [this](const ShardRepairResult& result) {
    std::ranges::copy(result.repaired_ranges, std::back_inserter(round_result_.repaired_ranges));
    std::ranges::copy(result.lost_ranges, std::back_inserter(round_result_.lost_ranges));
    round_result_.status.Update(result.status);
    repair_next_shard();
  });
}

void DamageRepairer::finish_round() {
  ShardRepairResult result = std::exchange(round_result_, {});
  lost_ranges_ = std::move(result.lost_ranges);
  const MonotonicTime now = environment_.scheduler.get_time();
  if ((!lost_ranges_.empty() || !result.status.ok()) && now >= next_warning_time_) {
    next_warning_time_ = now + kWarningInterval;
    spdlog::warn("damaged ranges await repair: reason={:?}",
                 lost_ranges_.empty() ? std::string(result.status.message())
                                      : "no replica has an intact copy of one range; see `tidemark repair`");
  }
  if (result.repaired_ranges.empty()) return round_timer_.start_timer(kDamagePollInterval);
  spdlog::info("repaired damaged ranges: range_count={}", result.repaired_ranges.size());
  environment_.store.get_damage_repair().finish_repair(std::move(result.repaired_ranges), damage_.addition_count,
                                                       [this] { start_round(); });
}

}  // namespace tidemark::cluster
