#include "storage/engine/write_pipeline.h"

#include <algorithm>

#include "storage/engine/engine_source.h"

namespace tidemark::storage {
namespace {

// A range with fewer keys is removed key by key. Most stores are small in any one shard, and each range deletion slows
// all reads until it is compacted.
constexpr size_t kMinRangeDeletionKeyCount = 4096;

// Bounds the time for which ordering or growing a buffer holds up the loop.
constexpr size_t kMaxBufferRowCount = 4096;

// Each seal may add an operand to a hot row, which reads merge until the memtable is flushed.
constexpr uint64_t kReadSealsPerFlush = 1024;

// Lets the other loops store their buffers, so that one flush serves them all.
constexpr Duration kSharedFlushDelay = std::chrono::milliseconds(100);

// A lazy flush seals the buffers over this fraction of max_flush_delay. Storing all at once would take a core from the
// loops for tenths of a second. See journal/flush-bursts.md.
constexpr int kLazySweepDivisor = 16;

// Appending to a WriteBatch fails only for a key or value above 4 GiB.
void append_buffer(const WriteBuffer& buffer, rocksdb::WriteBatch& batch) {
  batch = rocksdb::WriteBatch(buffer.get_size_bytes());
  const std::vector<WriteBuffer::Entry> entries = buffer.list_entries();
  std::string merged_record;
  for (size_t index = 0; index < entries.size(); ++index) {
    // The rows were written by another core, in another order. A small row and its record are adjacent.
    const auto* next_row = reinterpret_cast<const char*>(entries[std::min(index + 8, entries.size() - 1)].row);
    for (size_t offset = 0; offset < 256; offset += 64) __builtin_prefetch(next_row + offset);
    const WriteBuffer::Row& nearer_row = *entries[std::min(index + 4, entries.size() - 1)].row;
    prefetch_bytes(nearer_row.appended.data, nearer_row.appended.size_bytes);
    const WriteBuffer::Row& row = *entries[index].row;
    batch.Merge(row.key, WriteBuffer::merge_latest_records(row, merged_record));
    for (const WriteBuffer::Operand* operand = row.operand.larger; operand != nullptr; operand = operand->larger) {
      batch.Merge(row.key, operand->get_record());
    }
  }
}

void append_removal(Engine& engine, const KeyRange& range, rocksdb::WriteBatch& batch) {
  EngineSource source(engine, nullptr);
  source.bypass_cache();
  const absl::Status status =
      source.scan_records(range, ScanDirection::kAscending, [&](std::string_view key, std::string_view) {
        batch.Delete(key);
        return batch.Count() < kMinRangeDeletionKeyCount;
      });
  if (status.ok() && batch.Count() < kMinRangeDeletionKeyCount) return;
  batch.Clear();
  batch.DeleteRange(range.start, range.end);
}

}  // namespace

WritePipeline::WritePipeline(Engine& engine, const LoopChannel& channel) : engine_(engine), channel_(channel) {
  engine_.add_flush_listener(this, [this] { channel_.post_task([this] { notify_flush_waiters(); }); });
}

WritePipeline::~WritePipeline() {
  engine_.remove_flush_listener(this);
  is_stopping_ = true;
  engine_.begin_closing();  // A write may be queued behind a change of options that waits for disk space.
  writer_thread_.stop_threads();
}

void WritePipeline::merge_record(ShardId shard_id, std::string_view key, std::string_view record,
                                 RecordCoverage coverage) {
  Shard& shard = shards_[to_underlying(shard_id)];
  if (shard.open_buffer == nullptr)
    shard.open_buffer = shard.buffers.emplace_back(std::make_shared<WriteBuffer>()).get();
  ++shard.max_row_count;
  open_bytes_ += merge_queue_.add_merge(*shard.open_buffer, key, record, coverage);
}

void WritePipeline::enforce_budget(ShardId shard_id) {
  Shard& shard = shards_[to_underlying(shard_id)];
  if (shard.open_buffer != nullptr) {
    if (shard.max_row_count >= kMaxBufferRowCount) {
      run_queued_merges();
      shard.max_row_count = shard.open_buffer->get_row_count();
    }
    if (shard.needs_seal || shard.max_row_count >= kMaxBufferRowCount) seal_shard(shard_id);
  }
  while (open_bytes_ > engine_.get_budget().write_buffer_bytes) seal_next_shard();
  const size_t step_bytes = 2 * engine_.get_budget().write_buffer_bytes / kShardCount + 1;
  for (; unswept_bytes_ >= step_bytes; unswept_bytes_ -= step_bytes) seal_next_shard();
  if (sealed_bytes_ > 0) update_pressure();
}

void WritePipeline::update_pressure() {
  pressure_.set_value(compute_buffer_pressure(open_bytes_ + sealed_bytes_, engine_.get_budget()));
}

void WritePipeline::put_checkpoint(ShardId shard_id, std::string_view checkpoint) {
  shards_[to_underlying(shard_id)].checkpoint = checkpoint;
}

void WritePipeline::seal_shard(ShardId shard_id) {
  Shard& shard = shards_[to_underlying(shard_id)];
  if (shard.open_buffer == nullptr && !shard.checkpoint) return;
  run_queued_merges();
  // `shard.buffers` owns the buffer until the batch is stored.
  const WriteBuffer* buffer = std::exchange(shard.open_buffer, nullptr);
  shard.max_row_count = 0;
  Task release_buffer;
  if (buffer != nullptr) {
    open_bytes_ -= buffer->get_size_bytes();
    sealed_bytes_ += buffer->get_size_bytes();
    unswept_bytes_ += buffer->get_size_bytes();
    release_buffer = [this, &shard] {
      sealed_bytes_ -= shard.buffers.front()->get_size_bytes();
      shard.buffers.erase(shard.buffers.begin());
      update_pressure();
    };
  }
  submit_batch(
      [shard_id, buffer, checkpoint = std::exchange(shard.checkpoint, std::nullopt)](rocksdb::WriteBatch& batch) {
        if (buffer != nullptr) append_buffer(*buffer, batch);
        if (checkpoint) batch.Put(make_store_prefix(shard_id, kCheckpointStore), *checkpoint);
        return absl::OkStatus();
      },
      std::move(release_buffer));
  shard.needs_seal = false;
  for (auto& [hash, task] : std::exchange(shard.follow_ups, {})) submit_task(std::move(task));
}

WriteBufferList WritePipeline::share_buffers(ShardId shard_id, const KeyRange& range) {
  const Shard& shard = shards_[to_underlying(shard_id)];
  WriteBufferList buffers = get_buffers(shard_id);
  for (const auto& buffer : buffers) buffer->update_order();
  if (shard.open_buffer == nullptr) return buffers;
  if (buffers.back()->find_lower_bound(range.start) == buffers.back()->find_lower_bound(range.end)) {
    buffers.pop_back();
    return buffers;
  }
  seal_shard(shard_id);
  if (++read_seal_count_ % kReadSealsPerFlush == 0) request_flush();
  return buffers;
}

void WritePipeline::remove_range(ShardId shard_id, const KeyRange& range, std::string marker_key) {
  submit_removal(shard_id, range, [this, range, marker_key = std::move(marker_key)](rocksdb::WriteBatch& batch) {
    append_removal(engine_, range, batch);
    if (batch.Count() > 0 && !marker_key.empty()) batch.Put(marker_key, {});
    return absl::OkStatus();
  });
}

void WritePipeline::submit_removal(ShardId shard_id, KeyRange range, BatchBuilder build_batch) {
  seal_shard(shard_id);
  std::vector<KeyRange>& removals = shards_[to_underlying(shard_id)].pending_removals;
  removals.push_back(std::move(range));
  submit_batch(std::move(build_batch), [&removals] { removals.erase(removals.begin()); });
}

bool WritePipeline::has_pending_removal(ShardId shard_id, const KeyRange& range) const {
  const std::vector<KeyRange>& removals = shards_[to_underlying(shard_id)].pending_removals;
  return std::any_of(removals.begin(), removals.end(),
                     [&](const KeyRange& removal) { return removal.start < range.end && range.start < removal.end; });
}

void WritePipeline::submit_batch(BatchBuilder build_batch, Task on_written) {
  writer_thread_.post_task([this, build_batch = std::move(build_batch), on_written = std::move(on_written)]() mutable {
    rocksdb::WriteBatch batch;
    const absl::Status status = build_batch ? build_batch(batch) : absl::OkStatus();
    if (!status.ok()) engine_.fail_engine(status);
    // After a lost batch no later one is stored and no completion runs. The loop still destroys the completion.
    if (!store_batch(batch) || !status.ok()) is_stopping_ = true;
    if (!on_written) return;
    channel_.post_task([is_written = !is_stopping_, on_written = std::move(on_written)]() mutable {
      if (is_written) on_written();
    });
  });
}

bool WritePipeline::store_batch(rocksdb::WriteBatch& batch) {
  if (batch.Count() > 0 && !engine_.write_batch(batch, is_stopping_)) is_stopping_ = true;
  return !is_stopping_;
}

void WritePipeline::seal_next_shard() {
  const size_t unswept_bytes = unswept_bytes_;
  seal_shard(static_cast<ShardId>(sweep_position_++ % kShardCount));
  unswept_bytes_ = unswept_bytes;
  const auto waiter =
      std::partition_point(flush_waiters_.begin(), flush_waiters_.end(),
                           [&](const FlushWaiter& candidate) { return candidate.sweep_position < sweep_position_; });
  if (waiter == flush_waiters_.end() || waiter->sweep_position != sweep_position_) return;
  // The sequence is read on the writer thread, before later batches raise it.
  submit_batch(
      [this, sweep_position = sweep_position_](rocksdb::WriteBatch& /*batch*/) {
        const Sequence sequence = engine_.get_database().GetLatestSequenceNumber();
        if (!is_stopping_)
          channel_.post_task([this, sweep_position, sequence] { assign_sequence(sweep_position, sequence); });
        return absl::OkStatus();
      },
      nullptr);
}

void WritePipeline::wait_for_flush(FlushUrgency urgency, Task on_flushed) {
  const uint64_t sweep_position = sweep_position_ + kShardCount;
  const bool has_timer = !flush_waiters_.empty() && flush_waiters_.back().sweep_position == sweep_position;
  flush_waiters_.push_back({.sweep_position = sweep_position, .on_flushed = std::move(on_flushed)});
  if (urgency == FlushUrgency::kImmediate) {
    while (sweep_position_ < sweep_position) seal_next_shard();
    request_flush();
  } else if (!has_timer) {
    // The timers of all loops expire together.
    const Duration interval = engine_.get_options().max_flush_delay - get_lazy_sweep_duration();
    const MonotonicTime now = channel_.get_time();
    const MonotonicTime start_time = now + interval - now.time_since_epoch() % interval;
    channel_.schedule_task(start_time - now, [this, sweep_position, start_time] {
      if (!has_waiter(sweep_position) || std::exchange(lazy_sweep_time_, start_time) == start_time) return;
      continue_lazy_sweep(flush_waiters_.back().sweep_position, start_time + get_lazy_sweep_duration());
    });
  }
}

Duration WritePipeline::get_lazy_sweep_duration() const {
  return engine_.get_options().max_flush_delay / kLazySweepDivisor;
}

bool WritePipeline::has_waiter(uint64_t max_sweep_position) const {
  return !flush_waiters_.empty() && flush_waiters_.front().sweep_position <= max_sweep_position;
}

void WritePipeline::continue_lazy_sweep(uint64_t end_position, MonotonicTime end_time) {
  if (!has_waiter(end_position)) return;
  while (sweep_position_ < end_position && shards_[sweep_position_ % kShardCount].open_buffer == nullptr)
    seal_next_shard();
  const auto remaining_count = static_cast<int>(end_position - std::min(end_position, sweep_position_));
  const MonotonicTime step_time = end_time - get_lazy_sweep_duration() * remaining_count / int{kShardCount};
  channel_.schedule_task(step_time - channel_.get_time(), [this, end_position, end_time, remaining_count] {
    if (remaining_count == 0) return request_flush(kSharedFlushDelay);
    if (sweep_position_ < end_position) seal_next_shard();
    continue_lazy_sweep(end_position, end_time);
  });
}

void WritePipeline::request_flush(Duration delay) {
  submit_batch(nullptr,
               [this, delay] { engine_.request_flush(engine_.get_database().GetLatestSequenceNumber(), delay); });
}

void WritePipeline::assign_sequence(uint64_t sweep_position, Sequence sequence) {
  for (FlushWaiter& waiter : flush_waiters_) {
    if (waiter.sweep_position == sweep_position) waiter.sequence = sequence;
  }
  notify_flush_waiters();
}

void WritePipeline::notify_flush_waiters() {
  while (!flush_waiters_.empty() &&
         flush_waiters_.front().sequence.value_or(UINT64_MAX) <= engine_.get_durable_sequence()) {
    Task on_flushed = std::move(flush_waiters_.front().on_flushed);
    flush_waiters_.pop_front();
    on_flushed();
  }
}

}  // namespace tidemark::storage
