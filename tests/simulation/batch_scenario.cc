#include "simulation/batch_scenario.h"

#include <deque>
#include <set>

#include "batch/intent.h"
#include "model/mutation.h"
#include "model/read_result.h"
#include "simulation/fault_injector.h"
#include "simulation/scenario.h"

namespace tidemark::simulation {
namespace {

using replication::Effect;
using replication::Outcome;
using replication::WriteResult;
using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr size_t kTableCount = 2;
constexpr size_t kMaxPartCount = 4;

// Every part writes a partition of its own, so no later batch hides its loss.
struct PartHistory {
  ShardId shard_id{};
  StoreName store_name;
  std::string partition_key;
  bool is_delete_sent = false;
  bool is_deleted = false;  // A delete with a higher version was acknowledged.
};

struct BatchHistory {
  Version version;
  std::vector<PartHistory> parts;
  bool has_dropped_store = false;     // The drop of one of its stores was acknowledged before the batch began.
  std::optional<WriteResult> result;  // Absent if the coordinator crashed.
};

// Returns the result of `request` on each replica of the shard.
std::vector<std::string> read_replicas(Cluster& cluster, ShardId shard_id, const ReadRequest& request) {
  std::vector<std::string> results;
  for (const NodeId node_id : cluster.assignments.at(shard_id).placement) {
    cluster.get_node(node_id).get_boot()->store->read_rows(
        shard_id, encode_read_request(request),
        [&](const absl::StatusOr<std::string>& rows) { results.push_back(rows.value()); });
  }
  if (!cluster.simulator.run_until([&] { return results.size() == kReplicaCount; }, seconds(10))) {
    throw Violation("a store of shard {} does not answer", to_underlying(shard_id));
  }
  return results;
}

class BatchWorkload {
 public:
  explicit BatchWorkload(Cluster& cluster)
      : cluster_(cluster), simulator_(cluster.simulator), drop_probability_(simulator_.draw_chance(0.3) ? 0.01 : 0) {
    for (size_t table = 0; table < kTableCount; ++table) stores_.push_back({.table_id = kFirstUserTableId + table});
    send_next_request();
  }

  void set_running(bool is_running) { is_running_ = is_running; }

  void check_final_state() {
    std::map<std::string, size_t> replica_counts;  // By partition key.
    for (const auto& [shard_id, assignment] : cluster_.assignments) {
      for (const StoreName& store_name : stores_) {
        for (const std::string& rows : read_replicas(cluster_, shard_id, {.store_name = store_name})) {
          ReadResultReader reader(rows);
          for (ResultRow row; reader.read_row(row);) ++replica_counts[std::string(row.partition_key)];
        }
      }
    }
    for (const BatchHistory& history : batches_) check_batch(history, replica_counts);
  }

 private:
  void send_next_request() {
    simulator_.schedule_event(simulator_.draw_duration({}, milliseconds(150)), [this] { send_next_request(); });
    const Node& node = cluster_.draw_node();
    if (!is_running_ || !node.is_responsive()) return;
    if (simulator_.draw_chance(drop_probability_)) return drop_store(*node.get_boot());
    const std::optional<clock::AssignedVersion> assigned = node.get_boot()->database->assign_current_version();
    if (!assigned) return;
    if (!batches_.empty() && simulator_.draw_chance(0.3)) return send_delete(*node.get_boot(), *assigned);
    send_batch(*node.get_boot(), *assigned);
  }

  void send_batch(Boot& boot, clock::AssignedVersion assigned) {
    Version& version = assigned.version;
    // Batches of different nodes can share a clock reading, and must not wait for each other.
    if (!batches_.empty() && simulator_.draw_chance(0.2) && batches_.back().version < version) {
      assigned.start.time -= std::chrono::microseconds(version.clock_micros - batches_.back().version.clock_micros);
      version = {batches_.back().version.clock_micros, static_cast<uint32_t>(batches_.size()), 0};
    }
    BatchHistory& history = batches_.emplace_back(BatchHistory{version});
    std::vector<batch::Part> parts;
    for (size_t count = 2 + simulator_.draw_index(kMaxPartCount - 1); count > 0; --count) {
      StoreName store_name = stores_[simulator_.draw_index(kTableCount)];
      if (store_name.generation > 0 && simulator_.draw_chance(0.1)) --store_name.generation;  // A stale descriptor.
      history.has_dropped_store |= fenced_shard_counts_[store_name] == cluster_.options.shard_count;
      const PartHistory& part = history.parts.emplace_back(
          PartHistory{cluster_.draw_shard(), store_name, fmt::format("{}.{}", batches_.size(), count)});
      MutationBuilder builder(store_name, part.partition_key);
      builder.begin_row("");
      builder.set_row_marker();
      parts.push_back({part.shard_id, builder.finish_mutation()});
      stamp_mutation(parts.back().mutation, version);
    }
    boot.database->write_batch(assigned, std::move(parts), [this, &history](const WriteResult& result) {
      simulator_.record_event(
          fmt::format("batch outcome={} effect={}", to_underlying(result.outcome), to_underlying(result.effect)),
          history.parts.front().partition_key);
      history.result = result;
    });
  }

  // Prefers unfinished batches, whose parts may be written after the delete.
  void send_delete(Boot& boot, const clock::AssignedVersion& assigned) {
    const Version& version = assigned.version;
    BatchHistory* history = &batches_[simulator_.draw_index(batches_.size())];
    for (size_t age = 0; age < std::min<size_t>(batches_.size(), 30) && simulator_.draw_chance(0.9); ++age) {
      BatchHistory& recent = batches_[batches_.size() - 1 - age];
      if (!recent.result || recent.result->outcome == Outcome::kTimeout) history = &recent;
    }
    if (version <= history->version) return;
    PartHistory& part = history->parts[simulator_.draw_index(history->parts.size())];
    part.is_delete_sent = true;
    MutationBuilder builder(part.store_name, part.partition_key);
    builder.delete_partition();
    std::string mutation = builder.finish_mutation();
    stamp_mutation(mutation, version);
    boot.database->write_mutation(assigned, part.shard_id, std::move(mutation), [&part](const WriteResult& result) {
      part.is_deleted |= result.outcome == Outcome::kSuccess;
    });
  }

  void drop_store(Boot& boot) {
    StoreName& store_name = stores_[simulator_.draw_index(kTableCount)];
    for (const auto& [shard_id, assignment] : cluster_.assignments) {
      boot.host->write_mutation(shard_id, {make_fence_mutation(store_name)},
                                [this, store_name](const replication::WriteResult& result) {
                                  fenced_shard_counts_[store_name] += result.outcome == Outcome::kSuccess;
                                });
    }
    ++store_name.generation;
  }

  void check_batch(const BatchHistory& history, std::map<std::string, size_t>& replica_counts) {
    bool has_present_part = false;
    bool has_missing_part = false;
    for (const PartHistory& part : history.parts) {
      const size_t replica_count = replica_counts[part.partition_key];
      if (replica_count % kReplicaCount != 0) throw Violation("the replicas differ in part {}", part.partition_key);
      if (replica_count > 0 && part.is_deleted) throw Violation("the deleted part {} is back", part.partition_key);
      const bool is_current = std::count(stores_.begin(), stores_.end(), part.store_name) > 0;
      has_present_part |= replica_count > 0;
      has_missing_part |= replica_count == 0 && is_current && !part.is_delete_sent;
    }
    const std::string& name = history.parts.front().partition_key;
    const WriteResult result = history.result.value_or(WriteResult{});
    const bool is_refused = result.effect == Effect::kNone || result.outcome == Outcome::kFenced;
    if (has_present_part && has_missing_part) throw Violation("batch {} took effect in part", name);
    if (has_missing_part && result.effect == Effect::kCommitted)
      throw Violation("the committed batch {} is lost", name);
    if (has_present_part && is_refused) throw Violation("the refused batch {} took effect", name);
    if (history.has_dropped_store && (has_present_part || result.outcome == Outcome::kSuccess)) {
      throw Violation("batch {} took effect without its part in a dropped store", name);
    }
    if (result.outcome == Outcome::kTimeout && result.effect == Effect::kUnknown) {
      simulator_.record_event(has_present_part ? "undecided batch committed" : "undecided batch aborted");
    }
  }

  Cluster& cluster_;
  Simulator& simulator_;
  const double drop_probability_;
  bool is_running_ = false;
  std::vector<StoreName> stores_;  // The current generation of each table.
  std::map<StoreName, size_t> fenced_shard_counts_;
  std::deque<BatchHistory> batches_;
};

bool has_intents(Cluster& cluster) {
  for (const auto& [shard_id, assignment] : cluster.assignments) {
    for (const std::string& rows : read_replicas(cluster, shard_id, batch::make_intent_scan(0, INT64_MAX))) {
      if (ReadResultReader(rows).get_row_count() > 0) return true;
    }
  }
  return false;
}

// A scan that may pass one dead row has a resume position only if the store still holds tombstones.
bool has_intent_tombstones(Cluster& cluster) {
  for (const auto& [shard_id, assignment] : cluster.assignments) {
    for (const std::string& rows :
         read_replicas(cluster, shard_id, {.store_name = kIntentStore, .dead_row_limit = 1})) {
      if (!ReadResultReader(rows).get_resume_position().empty()) return true;
    }
  }
  return false;
}

void wait_until_absent(Cluster& cluster, bool (*is_present)(Cluster&), std::string_view description) {
  constexpr int kTimeoutSeconds = 180;
  for (int second = 0; is_present(cluster); ++second) {
    if (second == kTimeoutSeconds) throw Violation("{} remain {} s after healing", description, kTimeoutSeconds);
    cluster.simulator.run_for(seconds(1));
  }
}

}  // namespace

void run_batch_scenario(Simulator& simulator) {
  ClusterOptions options = draw_cluster_options(simulator);
  options.shard_count = 2 + simulator.draw_index(2);
  Cluster cluster(simulator, options);
  BatchWorkload workload(cluster);
  FaultInjector fault_injector(cluster, false);
  cluster.start_nodes();
  check_convergence(cluster);

  workload.set_running(true);
  fault_injector.inject_faults(simulator.draw_duration(seconds(5), seconds(30)));
  fault_injector.heal_cluster();
  workload.set_running(false);
  check_convergence(cluster);
  // Messages that were delayed before the heal are still arriving.
  simulator.run_for(seconds(11));
  wait_until_absent(cluster, has_intents, "intents");
  wait_until_absent(cluster, has_intent_tombstones, "intent tombstones");
  check_convergence(cluster);
  workload.check_final_state();
  check_lifecycle_journals(cluster);
}

}  // namespace tidemark::simulation
