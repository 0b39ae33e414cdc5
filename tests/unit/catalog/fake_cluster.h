#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "base/check.h"
#include "catalog/catalog_host.h"
#include "catalog/paxos/register_client.h"
#include "simulation/simulator.h"
#include "support/memory_store.h"

namespace tidemark::catalog {

struct Faults {
  double loss_probability = 0;  // Of each message, and of each write before and after it takes effect.
  double duplicate_probability = 0;
  Duration max_jitter{};
  bool drops_notifications = false;
  std::optional<RegionIndex> isolated_region;  // Its nodes exchange no calls or notifications with the others.
  std::optional<ShardId> unavailable_shard;    // Refuses writes.
  std::vector<uint64_t> pending_table_ids;     // Node 2 is deciding conditional writes to these.
  std::optional<RegionIndex> lagging_region;   // Its replica applies each write 10 s late.
  std::optional<RegionIndex> silent_region;    // Its replica answers no call.
  ClockMicros closed_micros = 0;               // Of every replica.
  // Returns whether to drop a Paxos request for the replica in a region.
  std::function<bool(RegionIndex, const PaxosRequest&)> drops_request;
};

// Six catalogs on the reference WAN, in virtual time, above a model of replication. Node i is in region i % 3. Nodes 0
// to 2 are the replicas of every shard.
class FakeCluster final : public Scheduler {
 public:
  static constexpr size_t kNodeCount = 6;

  // Without `compile_table`, a cached table's compiled_schema is its TableDescriptor.
  explicit FakeCluster(uint64_t seed = 1, Options options = {}, TableCompiler compile_table = nullptr,
                       format::FormatVersion format = format::kOldestActiveFormat,
                       TypeValidator type_validator = nullptr);
  FakeCluster(const FakeCluster&) = delete;
  FakeCluster& operator=(const FakeCluster&) = delete;
  ~FakeCluster() override;

  [[nodiscard]] MonotonicTime get_time() const override { return MonotonicTime(simulator_.get_time()); }
  void schedule_task(Duration delay, Task task) override { simulator_.schedule_event(delay, std::move(task)); }
  void defer_task(Task task) override { schedule_task({}, std::move(task)); }
  uint64_t generate_random() override { return simulator_.generate_random(); }

  void run_until(const std::function<bool()>& is_done);
  void run_for(Duration duration) { simulator_.run_for(duration); }

  // Calls `start` with a callback and runs the cluster until that receives its result.
  template <typename Value, typename Start>
  absl::StatusOr<Value> await_result(Start start) {
    std::optional<absl::StatusOr<Value>> result;
    start([&result](absl::StatusOr<Value> value) { result = std::move(value); });
    run_until([&result] { return result.has_value(); });
    return result.value_or(absl::UnknownError("no result"));
  }

  Catalog& get_catalog(size_t node_index);
  RegisterClient get_registers(size_t node_index);
  Faults& get_faults() { return faults_; }

  // A stopped node loses its memory and its pending callbacks, and keeps its disk.
  void stop_node(size_t node_index);
  void start_node(size_t node_index);

  // Sets the constant reading of all nodes' clocks, which are not synchronized until then.
  void set_clock(Duration time) {
    read_clock_ = [time] { return time / std::chrono::microseconds(1); };
  }
  void set_clock(std::function<std::optional<ClockMicros>()> read_clock) { read_clock_ = std::move(read_clock); }

  // Removes the acceptor rows of all replicas.
  void lose_votes();

  // The epoch that the replica in `region` reports.
  void set_epoch(RegionIndex region, uint64_t epoch) { epochs_.at(region) = epoch; }

  [[nodiscard]] size_t count_fenced_shards(const StoreName& store_name);
  // Counts the live rows of all shards.
  [[nodiscard]] size_t count_rows(const StoreName& store_name);
  // Whether that replica refuses a write to `store_name` that was planned with `revision` of its table.
  [[nodiscard]] bool is_refused(RegionIndex region, const StoreName& store_name, uint64_t revision);
  [[nodiscard]] size_t get_read_count() const { return read_count_; }
  [[nodiscard]] size_t get_local_read_bytes() const { return local_read_bytes_; }
  [[nodiscard]] size_t get_call_count() const { return call_count_; }
  [[nodiscard]] size_t get_compile_count() const { return compile_count_; }
  [[nodiscard]] size_t get_notification_count(size_t node_index) const { return notification_counts_.at(node_index); }

 private:
  class Node;
  class Replica;

  Duration draw_delay(size_t from_index, size_t to_index);
  // Runs `task` on the current incarnation of the destination, unless the message is lost.
  void send_task(size_t from_index, size_t to_index, Callback<Node&> task);
  // Returns the round trip to the second nearest running replica, or nullopt if there is none.
  std::optional<Duration> draw_quorum_delay(size_t node_index);
  void apply_to_replica(size_t region, ShardId shard_id, const std::string& mutation);
  void commit_mutation(size_t node_index, ShardId shard_id, const std::string& mutation);

  Options options_;
  TableCompiler compile_table_;
  TypeValidator type_validator_;
  format::FormatGate format_gate_;
  Faults faults_;
  std::function<std::optional<ClockMicros>()> read_clock_ = [] { return std::nullopt; };
  simulation::Simulator simulator_;
  storage::MemoryStore committed_store_{*this};  // What strong reads see.
  std::array<std::unique_ptr<storage::MemoryStore>, kReplicaCount> replica_stores_;
  std::array<std::weak_ptr<lifecycle::StoreObserver>, kReplicaCount> observers_;
  std::array<uint64_t, kReplicaCount> epochs_{};
  std::array<std::shared_ptr<Node>, kNodeCount> nodes_;
  std::array<size_t, kNodeCount> notification_counts_{};
  size_t read_count_ = 0;
  size_t local_read_bytes_ = 0;
  size_t call_count_ = 0;
  size_t compile_count_ = 0;
};

}  // namespace tidemark::catalog
