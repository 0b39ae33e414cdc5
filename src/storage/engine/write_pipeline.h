#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/prefetch.h"
#include "base/worker_pool.h"
#include "storage/engine/buffered_source.h"
#include "storage/engine/engine.h"
#include "storage/engine/loop_channel.h"
#include "storage/engine/merge_queue.h"

namespace tidemark::storage {

// Carries one loop's writes to the disk. Records collect in a WriteBuffer per shard. A sealed buffer goes to the loop's
// writer thread, which stores it as one batch; that thread alone writes this loop's shards, in the order of the calls.
// The methods are called on the loop and do not block.
class WritePipeline {
 public:
  // Fills a batch on the writer thread, where RocksDB holds everything that was sealed earlier. An error fails the
  // engine.
  using BatchBuilder = absl::AnyInvocable<absl::Status(rocksdb::WriteBatch&)>;

  WritePipeline(Engine& engine, const LoopChannel& channel);
  WritePipeline(const WritePipeline&) = delete;
  WritePipeline& operator=(const WritePipeline&) = delete;
  ~WritePipeline();

  // See WriteBuffer::merge_record.
  void merge_record(ShardId shard_id, std::string_view key, std::string_view record, RecordCoverage coverage = {});
  void prefetch_shard(ShardId shard_id) const { prefetch_bytes(&shards_[to_underlying(shard_id)], 1); }

  // Seals buffers until the rest fit their budget. Called after each mutation of a shard, so that a batch holds whole
  // ones.
  void enforce_budget(ShardId shard_id);

  // Makes the next enforce_budget seal the shard's open buffer.
  void request_seal(ShardId shard_id) { shards_[to_underlying(shard_id)].needs_seal = true; }

  // Runs `task` on the writer thread right after the shard's open buffer is stored, unless `key` has such a task.
  void add_follow_up(ShardId shard_id, std::string_view key, Task task) {
    shards_[to_underlying(shard_id)].follow_ups.try_emplace(WriteBuffer::hash_key(key), std::move(task));
  }

  void put_checkpoint(ShardId shard_id, std::string_view checkpoint);

  // Removes what the shard holds in `range` now. If that is any key, the same batch stores an empty record at
  // `marker_key`, unless that is empty.
  void remove_range(ShardId shard_id, const KeyRange& range, std::string marker_key = {});

  // Stores the batch of `build_batch`, which removes only keys in `range`, after the shard's earlier writes.
  void submit_removal(ShardId shard_id, KeyRange range, BatchBuilder build_batch);

  void seal_shard(ShardId shard_id);

  // Seals the shard unless its open buffer has no key in `range`. Returns its sealed buffers, which any thread may
  // read.
  WriteBufferList share_buffers(ShardId shard_id, const KeyRange& range);

  // The buffers that RocksDB may lack. They are stale where has_pending_removal.
  [[nodiscard]] const WriteBufferList& get_buffers(ShardId shard_id) {
    run_queued_merges();
    return shards_[to_underlying(shard_id)].buffers;
  }

  [[nodiscard]] bool has_pending_removal(ShardId shard_id) const {
    return !shards_[to_underlying(shard_id)].pending_removals.empty();
  }
  [[nodiscard]] bool has_pending_removal(ShardId shard_id, const KeyRange& range) const;

  // Runs `build_batch`, stores the batch, then runs `on_written` on the loop, after the buffers that were sealed before
  // the call have left get_buffers. Either task may be null.
  void submit_batch(BatchBuilder build_batch, Task on_written);

  // Runs `task` as the builder of a batch would run.
  void submit_task(Task task) { writer_thread_.post_task(std::move(task)); }

  // The only method for the writer thread. Blocks. Returns false once the pipeline stores nothing any more.
  [[nodiscard]] bool store_batch(rocksdb::WriteBatch& batch);

  // Implements ReplicaStore::wait_for_flush.
  void wait_for_flush(FlushUrgency urgency, Task on_flushed);

  [[nodiscard]] bool is_backlogged() const { return exceeds_budget(0); }
  // The reserve is for the writes that origins accept beside a backlog.
  [[nodiscard]] bool is_overloaded() const { return exceeds_budget(engine_.get_budget().sealed_buffer_bytes / 2); }
  // Also counts the mutation that is being applied.
  [[nodiscard]] bool is_nearly_overloaded() const {
    constexpr double kMaxPressure = 0.8;  // The pacing of clients then allows each tenant under 1 MiB/s on a loop.
    return std::max(engine_.get_write_pressure().get_value(),
                    compute_buffer_pressure(open_bytes_ + sealed_bytes_, engine_.get_budget())) > kMaxPressure;
  }
  [[nodiscard]] bool is_congested() const {
    constexpr double kMaxPressure = 0.25;  // Up to it, the pacing of clients is mild.
    return engine_.get_write_pressure().get_value() > kMaxPressure || is_backlogged();
  }

 private:
  struct alignas(kCacheLineBytes) Shard {
    WriteBuffer* open_buffer = nullptr;  // Null, or the last of `buffers`.
    uint32_t max_row_count = 0;          // An upper bound on its rows, which saves a cache miss.
    bool needs_seal = false;
    WriteBufferList buffers;                // Oldest first.
    std::map<size_t, Task> follow_ups;      // Of the open buffer, by the hash of a key.
    std::optional<std::string> checkpoint;  // Goes into the next batch.
    std::vector<KeyRange> pending_removals;
  };

  struct FlushWaiter {
    uint64_t sweep_position = 0;       // Every shard has been sealed since the call once the sweep is here.
    std::optional<Sequence> sequence;  // Known once those buffers are stored.
    Task on_flushed;
  };

  [[nodiscard]] bool exceeds_budget(size_t reserve_bytes) const {
    const MemoryBudget& budget = engine_.get_budget();
    return open_bytes_ + sealed_bytes_ > budget.write_buffer_bytes + budget.sealed_buffer_bytes + reserve_bytes ||
           engine_.refuses_writes();
  }
  void run_queued_merges() { open_bytes_ += merge_queue_.run_merges(); }
  void update_pressure();
  void seal_next_shard();
  [[nodiscard]] Duration get_lazy_sweep_duration() const;
  [[nodiscard]] bool has_waiter(uint64_t max_sweep_position) const;
  // Advances the sweep evenly to `end_position`, and requests a flush at `end_time`.
  void continue_lazy_sweep(uint64_t end_position, MonotonicTime end_time);
  void request_flush(Duration delay = {});
  void assign_sequence(uint64_t sweep_position, Sequence sequence);
  void notify_flush_waiters();

  Engine& engine_;
  const LoopChannel& channel_;
  std::array<Shard, kShardCount> shards_;
  MergeQueue merge_queue_;  // Into open buffers.
  size_t open_bytes_ = 0;
  size_t sealed_bytes_ = 0;
  uint64_t read_seal_count_ = 0;
  WritePressure::Contribution pressure_{engine_.get_write_pressure()};

  // Shards are sealed round-robin, which spreads the work and keeps RocksDB's inserts ascending.
  uint64_t sweep_position_ = 0;
  // What was sealed out of turn advances the sweep too, so that flush waiters do not depend on their timer.
  size_t unswept_bytes_ = 0;
  std::deque<FlushWaiter> flush_waiters_;
  MonotonicTime lazy_sweep_time_;  // When the last lazy sweep was due.

  std::atomic<bool> is_stopping_ = false;
  WorkerPool writer_thread_{"store-writer", 1};
};

}  // namespace tidemark::storage
