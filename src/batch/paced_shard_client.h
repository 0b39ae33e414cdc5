#pragma once

#include <deque>

#include "replication/shard_client.h"

namespace tidemark::batch {

// Bounds the bytes that the recovery of batches writes at once from one event loop, and repeats a write that failed.
// Without that, recovery can fill the links and the origins' windows, fail for that reason, and start again for ever.
// The window grows additively, is halved when the links queue, and shrinks to one write after a timeout.
// The references must outlive it, and it must outlive the loop's last task.
class PacedShardClient final : public replication::ShardClient {
 public:
  PacedShardClient(Scheduler& scheduler, replication::ShardClient& shard_client)
      : scheduler_(scheduler), shard_client_(shard_client) {}

  void write_mutation(ShardId shard_id, replication::WriteRequest request,
                      Callback<replication::WriteResult> on_done) override;
  void read_rows(ShardId shard_id, replication::ReadLevel level, std::string request,
                 Callback<replication::ReadResult> on_done) override {
    shard_client_.read_rows(shard_id, level, std::move(request), std::move(on_done));
  }
  void call_replica(ShardId shard_id, replication::CallRequest request,
                    Callback<absl::StatusOr<replication::CallReply>> on_done) override {
    shard_client_.call_replica(shard_id, std::move(request), std::move(on_done));
  }

 private:
  // Also the window's growth per round trip.
  static constexpr size_t kInitialWindowBytes = size_t{8} << 10;
  static constexpr Duration kMaxBaseLatency = std::chrono::milliseconds(500);

  struct Write {
    ShardId shard_id{};
    replication::WriteRequest request;
    Callback<replication::WriteResult> on_done;
    MonotonicTime start_time;  // When it was queued or last sent.
    int attempt_count = 0;
  };

  void start_writes();
  void adjust_window(const Write& write, replication::Outcome outcome);
  void handle_result(Write write, const replication::WriteResult& result);

  Scheduler& scheduler_;
  replication::ShardClient& shard_client_;
  std::deque<Write> waiting_writes_;
  size_t running_bytes_ = 0;
  size_t window_bytes_ = kInitialWindowBytes;  // The write that reaches this limit may exceed it.
  Duration base_latency_ = kMaxBaseLatency;    // The minimum since the client was last idle.
  MonotonicTime decrease_time_;
  bool is_starting_ = false;  // Keeps writes that end inside their call from recursing.
};

}  // namespace tidemark::batch
