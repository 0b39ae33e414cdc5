#include "cluster/scrub/shard_repair.h"

#include <deque>
#include <memory>

#include "cluster/scrub/range_fetch.h"
#include "replication/holder.h"
#include "replication/vector.h"
#include "storage/rows/range_replacement.h"

namespace tidemark::cluster {
namespace {

// Repaired ranges become readable, and survive a crash, in steps of this size.
constexpr size_t kMaxReplacedBytes = size_t{32} << 20;

class ShardRepair : public std::enable_shared_from_this<ShardRepair> {
 public:
  ShardRepair(const ScrubEnvironment& environment, const ShardRepairRequest& request,
              Callback<ShardRepairResult> on_done)
      : environment_(environment),
        shard_id_(request.shard_id),
        sources_(replication::get_other_regions(request.region)),
        accepts_loss_(request.accepts_loss),
        on_done_(std::move(on_done)) {
    // A peer that does not answer delays only some attempts.
    if (environment.scheduler.generate_random() % 2 == 0) std::swap(sources_[0], sources_[1]);
    plan_steps(request);
  }

  void run_next_step() {
    if (steps_.empty()) return on_done_(std::move(result_));
    const Step& step = steps_.front();
    fetch_range(environment_,
                {.shard_id = shard_id_,
                 .range = step.range,
                 .source = sources_[step.source_index],
                 .mode = step.mode,
                 .max_bytes = step.mode == FetchMode::kReplace ? kMaxReplacedBytes : SIZE_MAX},
                [self = shared_from_this()](const FetchResult& fetch) {
                  Step finished = std::move(self->steps_.front());
                  self->steps_.pop_front();
                  finished.mode == FetchMode::kReplace ? self->handle_replacement(std::move(finished), fetch)
                                                       : self->handle_merge(std::move(finished), fetch);
                  self->environment_.scheduler.schedule_task({}, [self] { self->run_next_step(); });
                });
  }

 private:
  // A peer that finishes its own merge first can purge the tombstones that it took from the third replica, which then
  // takes its records or deletes its outdated copy. So after a merge, an intact peer's records replace the result.
  enum class LossStage : uint8_t { kNone, kMerging, kMerged };

  struct Step {
    storage::KeyRange range;
    FetchMode mode = FetchMode::kReplace;
    size_t source_index = 0;
    // Set if the other source has failed at the start of the range: the end of its damage, or else empty.
    std::optional<std::string> other_damage_end_key;
    LossStage loss_stage = LossStage::kNone;
  };

  void plan_steps(const ShardRepairRequest& request) {
    storage::KeyRangeSet ranges;
    for (const storage::KeyRange& range : request.damaged_ranges) ranges.add_range(range);
    const auto take_ranges = [&](const storage::KeyRange& bounds) {
      std::vector<storage::KeyRange> parts = ranges.intersect_range(bounds);
      ranges.remove_range(bounds);
      return parts;
    };
    result_.repaired_ranges = take_ranges(storage::get_local_range(shard_id_));
    if (!environment_.find_replica_status(shard_id_)) return remove_ranges(ranges.list_ranges());
    for (const StoreName& store_name : {kAcceptorStore, kSerialStore}) {
      for (storage::KeyRange& range : take_ranges(storage::get_store_range(shard_id_, store_name))) {
        if (request.includes_acceptor_state) steps_.push_back({std::move(range), FetchMode::kMergeRemnants});
      }
    }
    const std::vector<storage::KeyRange> replaced_ranges = ranges.list_ranges();
    for (auto range = replaced_ranges.rbegin(); range != replaced_ranges.rend(); ++range) steps_.push_front({*range});
  }

  // Without a replica, the ranges can only hold records that were removed with an earlier one.
  void remove_ranges(const std::vector<storage::KeyRange>& ranges) {
    storage::DamageRepair& store = environment_.store.get_damage_repair();
    for (const storage::KeyRange& range : ranges) {
      store.begin_replacement(shard_id_, range);
      if (store.remove_replaced_records(shard_id_, range)) result_.repaired_ranges.push_back(range);
    }
  }

  void handle_replacement(Step step, const FetchResult& fetch) {
    if (fetch.end_key > step.range.start) {
      result_.repaired_ranges.push_back({std::exchange(step.range.start, fetch.end_key), fetch.end_key});
      step.other_damage_end_key.reset();
    }
    if (fetch.status.ok() && fetch.damage_end_key.empty()) return;
    has_lagging_source_ |= absl::IsDeadlineExceeded(fetch.status);
    if (!step.other_damage_end_key) {
      return steps_.push_front({step.range, step.mode, 1 - step.source_index, fetch.damage_end_key, step.loss_stage});
    }
    const storage::KeyRange lost_range{step.range.start, std::min(*step.other_damage_end_key, fetch.damage_end_key)};
    if (step.loss_stage == LossStage::kMerged) {
      const std::string end_key = lost_range.end.empty() ? step.range.end : std::min(lost_range.end, step.range.end);
      if (end_key < step.range.end)
        steps_.push_front({.range = {end_key, step.range.end}, .loss_stage = LossStage::kMerged});
      return result_.repaired_ranges.push_back({step.range.start, end_key});
    }
    if (lost_range.end.empty()) {
      // The intact copies may lag so far that they need a snapshot of this one.
      if (accepts_loss_ && has_lagging_source_) return steps_.push_front({step.range, FetchMode::kMergeRemnants});
      return result_.status.Update(fetch.status.ok() ? absl::UnavailableError("no intact copy is reachable")
                                                     : fetch.status);
    }
    if (lost_range.end < step.range.end) steps_.push_front({{lost_range.end, step.range.end}});
    if (accepts_loss_)
      return steps_.push_front(
          {.range = lost_range, .mode = FetchMode::kMergeRemnants, .loss_stage = LossStage::kMerging});
    result_.lost_ranges.push_back(lost_range);
  }

  void handle_merge(Step step, const FetchResult& fetch) {
    // A lagging or empty source may wait for a snapshot. The scrub merges what it could not provide.
    const bool needs_this_replica = absl::IsDeadlineExceeded(fetch.status) || absl::IsNotFound(fetch.status);
    if (!fetch.status.ok() && !(accepts_loss_ && needs_this_replica)) {
      return result_.status.Update(fetch.status);
    }
    if (++step.source_index < sources_.size()) return steps_.push_front(std::move(step));
    if (step.loss_stage == LossStage::kMerging)
      return steps_.push_front({.range = std::move(step.range), .loss_stage = LossStage::kMerged});
    result_.repaired_ranges.push_back(std::move(step.range));
  }

  const ScrubEnvironment& environment_;
  const ShardId shard_id_;
  std::array<RegionIndex, 2> sources_;
  const bool accepts_loss_;
  bool has_lagging_source_ = false;
  Callback<ShardRepairResult> on_done_;
  std::deque<Step> steps_;
  ShardRepairResult result_;
};

}  // namespace

void repair_shard(const ScrubEnvironment& environment, const ShardRepairRequest& request,
                  Callback<ShardRepairResult> on_done) {
  std::make_shared<ShardRepair>(environment, request, std::move(on_done))->run_next_step();
}

}  // namespace tidemark::cluster
