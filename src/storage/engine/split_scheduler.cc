#include "storage/engine/split_scheduler.h"

#include <random>

#include "storage/engine/engine_source.h"
#include "storage/rows/fragment_key.h"
#include "storage/rows/fragment_removal.h"
#include "storage/rows/record_split.h"

namespace tidemark::storage {
namespace {

// In this interval, reads cause at most one split of a key, and a bounded number in all.
constexpr Duration kRequestInterval = std::chrono::seconds(1);
constexpr size_t kMaxRequestCount = 256;

// A write waits for at most one step of each removal. A later read repeats a request that was ignored.
constexpr size_t kMaxRemovalCount = 4;
constexpr size_t kRemovalStepFragmentCount = 4096;

SplitLimits make_split_limits(const Engine& engine) {
  // A check reads all stored versions of a row, so large values are checked as rarely as the memory allows.
  return engine.get_options().split_limits.value_or(SplitLimits{
      .max_value_bytes = std::clamp(engine.get_budget().memtable_bytes / 2, size_t{1} << 20, size_t{32} << 20)});
}

absl::Status make_fragment_error() { return absl::AbortedError("these fragments can be read only from a snapshot"); }

}  // namespace

SplitScheduler::SplitScheduler(Engine& engine, WritePipeline& pipeline, PurgeScheduler& purge_scheduler,
                               const LoopChannel& channel)
    : engine_(engine),
      pipeline_(pipeline),
      purge_scheduler_(purge_scheduler),
      channel_(channel),
      limits_(make_split_limits(engine)),
      random_state_(std::random_device()()) {}

void SplitScheduler::sample_write(ShardId shard_id, std::string_view key, std::string_view record) {
  random_state_ = random_state_ * 6364136223846793005 + 1442695040888963407;  // Knuth's MMIX generator.
  if (!should_check_record(key, record, limits_, random_state_ >> 32) || !is_enabled()) return;
  pipeline_.add_follow_up(shard_id, key, make_split_task(shard_id, key));
  if (is_buffered_record_large(shard_id, key, record.size())) pipeline_.request_seal(shard_id);
}

// Every read of a row merges its buffered operands.
bool SplitScheduler::is_buffered_record_large(ShardId shard_id, std::string_view key, size_t write_bytes) {
  double fill_ratio = 0;
  size_t buffered_bytes = 0;
  pipeline_.get_buffers(shard_id).back()->find_row(key)->visit_records([&](std::string_view record) {
    fill_ratio += measure_record(record).get_fill_ratio(limits_);
    buffered_bytes += record.size();
  });
  const bool is_growing = buffered_bytes > write_bytes + write_bytes / 2;
  return fill_ratio > (is_growing ? kCheckedFillRatio / 2 : 1);
}

void SplitScheduler::request_splits(ShardId shard_id, const std::vector<std::string>& keys) {
  if (keys.empty() || !is_enabled()) return;
  if (requested_key_hashes_.empty())
    channel_.schedule_task(kRequestInterval, [this] { requested_key_hashes_.clear(); });
  for (const std::string& key : keys) {
    if (requested_key_hashes_.size() == kMaxRequestCount) return;
    if (!requested_key_hashes_.insert(WriteBuffer::hash_key(key)).second) continue;
    pipeline_.seal_shard(shard_id);
    pipeline_.submit_task(make_split_task(shard_id, key));
  }
}

Task SplitScheduler::make_split_task(ShardId shard_id, std::string_view key) {
  SplitLimits limits = limits_;
  limits.creates_version_bounds = engine_.get_options().format_gate->is_active(format::kFormat4);
  limits.creates_running_sums = engine_.get_options().format_gate->is_active(format::kFormat6);
  return [&engine = engine_, &pipeline = pipeline_, &purge_scheduler = purge_scheduler_, &channel = channel_, limits,
          shard_id, key = std::string(key)] {
    EngineSource source(engine, nullptr);
    const absl::StatusOr<ClockMicros> index_time = split_record(
        source, key, limits, engine.get_options().purge_interval_micros,
        [&](const std::vector<RecordReplacement>& replacements) {
          rocksdb::WriteBatch batch;
          append_replacements(replacements, batch);
          return pipeline.store_batch(batch) ? absl::OkStatus() : absl::CancelledError("the store has stopped writing");
        });
    // A split that fails has changed no data. Its index entries may have any time.
    if (index_time.value_or(0) == kNeverPurged) return;
    channel.post_task([&purge_scheduler, shard_id, time = index_time.value_or(0)] {
      purge_scheduler.add_index_time(shard_id, time);
    });
  };
}

void SplitScheduler::request_removal(ShardId shard_id, const std::string& key) {
  if (removal_keys_.size() == kMaxRemovalCount || !removal_keys_.insert(key).second) return;
  pipeline_.seal_shard(shard_id);  // The tombstone may still be buffered.
  continue_removal(key, {});
}

void SplitScheduler::continue_removal(const std::string& key, std::string cursor) {
  const auto next_cursor = std::make_shared<std::string>();
  pipeline_.submit_batch(
      [&engine = engine_, key, cursor = std::move(cursor), next_cursor](rocksdb::WriteBatch& batch) {
        EngineSource source(engine, nullptr);
        source.bypass_cache();
        // A step that fails deletes nothing. Reads report its error.
        CoveredFragments covered = find_covered_fragments(source, key, cursor, RecordBudget(kRemovalStepFragmentCount))
                                       .value_or(CoveredFragments{});
        for (const std::string& fragment_key : covered.keys) batch.Delete(fragment_key);
        for (const KeyRange& range : covered.ranges) batch.DeleteRange(range.start, range.end);
        *next_cursor = std::move(covered.cursor);
        return absl::OkStatus();
      },
      [this, key, next_cursor] {
        if (!next_cursor->empty()) return continue_removal(key, std::move(*next_cursor));
        removal_keys_.erase(key);
      });
}

void SplitDetectingSource::check_record(std::string_view key, std::string_view record) {
  if ((record.size() > limits_.max_range_bytes || is_split_record(record)) && needs_split(key, record, limits_)) {
    keys_.emplace_back(key);
  }
}

absl::StatusOr<std::string_view> SplitDetectingSource::get_record(std::string_view key) {
  if (refuses_fragments_ && is_fragment_key(key)) return make_fragment_error();
  absl::StatusOr<std::string_view> record = base_.get_record(key);
  if (record.ok()) check_record(key, *record);
  return record;
}

absl::Status SplitDetectingSource::scan_records(const KeyRange& range, ScanDirection direction,
                                                RecordVisitor visit_record) {
  if (refuses_fragments_ && is_fragment_key(range.start)) return make_fragment_error();
  return base_.scan_records(range, direction, [&](std::string_view key, std::string_view record) {
    check_record(key, record);
    return visit_record(key, record);
  });
}

}  // namespace tidemark::storage
