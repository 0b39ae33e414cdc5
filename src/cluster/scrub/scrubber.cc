#include "cluster/scrub/scrubber.h"

#include <spdlog/spdlog.h>

namespace tidemark::cluster {
namespace {

constexpr size_t kRangeBytes = size_t{4} << 20;
// A changing range is compared again in parts of this size. Those that change too are merged.
constexpr size_t kPartBytes = size_t{512} << 10;

}  // namespace

Scrubber::Scrubber(ScrubEnvironment environment, RegionIndex region, ScrubOptions options)
    : environment_(std::move(environment)),
      region_(region),
      options_(options),
      service_(environment_),
      shard_counter_(static_cast<uint32_t>(environment_.scheduler.generate_random())) {
  environment_.scheduler.schedule_task({}, [this] { schedule_shard(); });
}

void Scrubber::schedule_shard() {
  split_end_cursor_.reset();
  std::vector<ShardId> shard_ids;
  for (size_t index = region_; index < kShardCount; index += kReplicaCount) {
    const auto shard_id = static_cast<ShardId>(index);
    if (environment_.find_replica_status(shard_id)) shard_ids.push_back(shard_id);
  }
  if (shard_ids.empty())
    return environment_.scheduler.schedule_task(options_.pass_interval, [this] { schedule_shard(); });
  environment_.scheduler.schedule_task(
      options_.pass_interval / static_cast<int64_t>(shard_ids.size()),
      [this, shard_id = shard_ids[shard_counter_++ % shard_ids.size()]] { scrub_range(shard_id, ""); });
}

void Scrubber::scrub_range(ShardId shard_id, std::string cursor) {
  KeyRange range;
  range.set_start_cursor(std::move(cursor));
  range.set_end_cursor(split_end_cursor_.value_or(""));
  const size_t max_bytes = split_end_cursor_ ? kPartBytes : kRangeBytes;
  compare_range(environment_, shard_id, std::move(range), max_bytes, [this, shard_id](RangeComparison comparison) {
    if (comparison.verdict == Verdict::kChanging) return handle_changing_range(shard_id, std::move(comparison));
    if (comparison.verdict == Verdict::kDifferent) {
      ++statistics_.different_range_count;
      spdlog::warn("repairing replicas that differ: shard={} row_counts={},{},{}", to_underlying(shard_id),
                   comparison.replies[0]->row_count(), comparison.replies[1]->row_count(),
                   comparison.replies[2]->row_count());
      return repair_range(shard_id, std::move(comparison), 0);
    }
    ++(comparison.verdict == Verdict::kEqual ? statistics_.equal_range_count : statistics_.skipped_range_count);
    if (comparison.verdict == Verdict::kUnavailable) return schedule_shard();
    schedule_range(shard_id, comparison.range.end_cursor());
  });
}

void Scrubber::handle_changing_range(ShardId shard_id, RangeComparison comparison) {
  if (!split_end_cursor_) {
    split_end_cursor_ = comparison.range.end_cursor();
    return scrub_range(shard_id, comparison.range.start_cursor());
  }
  // The writes may hide a difference in every pass. Merging equal replicas changes nothing.
  ++statistics_.skipped_range_count;
  spdlog::info("merging a range that changes too fast for a comparison: shard={}", to_underlying(shard_id));
  repair_range(shard_id, std::move(comparison), 0);
}

void Scrubber::repair_range(ShardId shard_id, RangeComparison comparison, size_t pair_index) {
  for (; pair_index < kReplicaCount * kReplicaCount; ++pair_index) {
    const auto receiver = static_cast<RegionIndex>(pair_index / kReplicaCount);
    const auto source = static_cast<RegionIndex>(pair_index % kReplicaCount);
    if (comparison.replies[receiver]->digest() == comparison.replies[source]->digest()) continue;
    ScrubRequest request;
    request.set_operation(ScrubRequest::OPERATION_REPAIR);
    request.set_source_region(source);
    *request.mutable_range() = comparison.range;
    call_scrub_service(environment_.shard_client, shard_id, receiver, request,
                       [=, this, comparison = std::move(comparison)](const absl::StatusOr<ScrubReply>& reply) mutable {
                         if (!reply.ok()) {
                           spdlog::warn("repair deferred to the next pass: shard={} region={} reason={:?}",
                                        to_underlying(shard_id), receiver, std::string(reply.status().message()));
                         }
                         repair_range(shard_id, std::move(comparison), pair_index + 1);
                       });
    return;
  }
  schedule_range(shard_id, comparison.range.end_cursor());
}

void Scrubber::schedule_range(ShardId shard_id, std::string cursor) {
  if (cursor.empty()) return schedule_shard();
  if (cursor == split_end_cursor_) split_end_cursor_.reset();
  environment_.scheduler.schedule_task(options_.range_interval, [this, shard_id, cursor = std::move(cursor)]() mutable {
    scrub_range(shard_id, std::move(cursor));
  });
}

}  // namespace tidemark::cluster
